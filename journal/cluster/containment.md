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

## Batches are set aside by a gap

A gap already decides in etcd, once, which records the join does not read, and a supplement already brings them back. So a stream's stay on the roster is ended and given a gap, and nothing else is new: its copies are repaired and drained because it is still on the roster.

| Choice | Why |
|---|---|
| A crashed stitcher executes itself again, and passes the note in its environment | A mapped file was the plan. But two of three stitchers crash within a second or two, and Kubernetes waits up to five minutes before a restart. `stitch up` restarts nothing. A note that a kill loses costs one more crash. There is no core dump, but the batches are kept |
| The main thread makes that call | A process inherits the niceness of the thread that executes it, and cannot lower it again |
| A strike names a job's first batch, and two count if they are within 4,096 batches | Each owner cuts its jobs elsewhere, and a use after free does not crash at one place |
| The gap begins where the stored results have stopped reading, not where the slicer stood | The next owner may get less far. It must only remake the one window that was read and not stored |
| The gap is closed at the stream's end, and only the routing of records takes it to be endless | With an open gap, every later window named the host as absent and made its callees `unknown` |
| The join waits up to 10 s for the next stay | Otherwise that begins behind the seal, and its first events are late |
| The stay ends only when its collector calls | A host that is silent just then is still waited for |
| A stall is CPU beyond a whole core, summed over jobs | The Node.js hang took seconds for each of hundreds of batches. A limit on one job would never have seen it. A job that never ends cannot be stopped, so that is a restart |
| Slow batches go on in one thread of the lowest priority, outside the scheduler's shares | A job that never gives way would keep a share for ever, which is all that a small stitcher has |
| A host pauses ever longer before each new stay | A server that gets the fatal request every second would otherwise restart two stitchers every few seconds |

**On real processes.** `lab.faults.poison` ran this code with the slicer's two fixes taken out ([the patch](containment-without-the-fixes.patch)), as three stitchers on three cores beside 12 other hosts. It asked `why` twice a second, and then upgraded to the full build.

| Recording | Restarts | Oldest that stored results got | `why` failed; slowest | Events set aside | Audit after the upgrade |
|---|---|---|---|---|---|
| The Java request | 2 | 3.2 s | Never; 0.1 s | 192 | Balanced |
| The Node.js hang | 2, since one batch took over 15 s | 36 s | Never; 0.1 s | 788 | Balanced |

0.6.0 stored nothing more in either case. In both runs the events came back as a supplement and counted as `late`, since supplements were not yet joined into default answers. The script demands that too, and so failed.

**Wrong guesses.** The scripted simulations passed at once. Of 120 random ones (`simulate --poison`) nine failed, all with little memory. A slicer that was told to stop kept its turn for memory, for which the join's streams waited. And one at the lowest priority waited to fit with no turn, which a large one never does.

**What it costs.** Two or three restarts for each fatal input, and one or two with each build that has not mended it. Two system calls for each job of a slicer, which take 0.66 µs together. Requests that are open at the end of the stay are split for good. The final mark is one number, so no later window is final until an upgrade or `retire`. What is set aside pins the segments of the shared logs that it lies in.

## What is left

1. **A window that crashes the join** still ends each linker or assembler in turn. The same parts should do: mark the jobs in `results::Attempt` with their windows, restart, and keep the strikes in the control state. After one strike the exact lane takes one window a step, and previews rest. After two, every stream gets a closed gap at that window. The rejoining of supplements must then leave that range to another build, or it meets the same crash. A residue that is itself the poison needs a last resort: stop the join, stay up and alert.
2. **A roll-up or a holder's read that crashes** ends both holders. Its exceptions are contained. A strike by series would leave the roll-up unmade.
3. If a crash strikes at the window that the join has read and not stored, as a failure to restore a checkpoint would, the join waits for an upgrade after four strikes. The stitchers stay up.
4. If a new release cannot slice what is set aside within 30 s, the hand-over leaves it out, and books no difference between the releases' cuts. The audit can then be off by that difference.
5. An endless job at the lowest priority keeps the others on its stitcher from their turn, and may take memory without bound.
6. A range of results that fails with an ordinary error at every search still holds up the storing of incidents. It shows as a failing step. To pass it over, errors of peers and of records need kinds of their own across the network.
7. `deep-audit` slices in its own process, and crashes on a fatal batch.
