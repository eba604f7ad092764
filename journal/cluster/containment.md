# Containing the next crash

Every release has had inputs that crash or stall a stitcher. Results are a function of the log, so each was replayed on every stitcher, and nothing that an operator could do got past it. Mending each is necessary, and not enough. [The design note](../../docs/design/containment.md) says what is built. This entry says why.

## Questions run in a second process

| Option | Why not |
|---|---|
| Catch the signal, and unwind | Memory may be damaged, in the process that acknowledges batches |
| A process for each question | Blame would be exact. But the survey, bookmarks and rejoined windows are caches that questions share, and a start costs more than most answers |
| A child with connections of its own | It would need the certificates, double the connections between stitchers, and call its parent at an advertised address that may not work from inside |
| `fork` at the start, with no `exec` | A restart would have to fork a process with threads and a large heap |

So one child is started by `posix_spawn` of `/proc/self/exe`, which is the same build even after a package has replaced the file. The parent makes its calls. A thread marks its question, and the handler of a fatal signal writes that number to a pipe. So the innocent questions are asked again, and only the guilty one fails. A timer on each thread's CPU clock makes an endless loop a crash like any other.

**Memory.** A fixed part of `--memory` for the child was the simple way. An eighth would have cost the slicers that much at all times, and still made long lists overflow. Instead both heaps count in one shared page, and each overflows to a file of its own when the sum passes the limit. Each evicts only its own pages of that file. So one that grows fast can pass the limit until the other looks, which is within 0.1 s.

**CPU.** The child's time is added to the stitcher's own. Otherwise it would pass for a neighbour's, and a stitcher that is asked much would call itself starved.

**Cost.** Three stitchers on three cores of a busy machine, 12 hosts and 60 s of results. Median milliseconds over HTTP, 0.6.0 against this change:

| Question | `--memory 2G` | `--memory 64M` |
|---|---|---|
| `extent` | 1.5, 2.6 | 2.5, 3.8 |
| `why` | 10.7, 12.3 | 22.6, 23.9 |
| `incidents` | 12.1, 12.0 | 21.9, 28.5 |
| The 100 slowest requests | 20.8, 24.4 | 32.6, 37.2 |
| All requests | 3,520, 3,770 | 5,000, 8,660 |

The child takes 6.5 MiB at rest. With six questions at once, both processes together peaked at 525 MiB where 0.6.0 took 336, since neither can reuse what the other has freed. Under the limit of 64 MiB both builds peaked at 56.

**Still in the stitcher.** It turns the child's JSON into metrics, saved pages, stacks and Perfetto traces. Holders reduce what a question reads. A crash in either is not contained.
