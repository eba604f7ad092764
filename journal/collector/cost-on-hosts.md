# What hosts pay: the last pass for 0.4.0

**The problem.** The collector's process was to take half of 0.3.0's CPU, and [took 0.56 to 1.11](../product/whole-stitchers.md#the-last-comparison). A saturated nginx was to lose 12% of its throughput, and had not been measured on a quiet machine.

## The process

We profiled what the benchmark times, which is a server's first 8 s. Builds traced the same servers at once, without a compiler's profile, on a Xeon VM at a load of 45 to 130. Two runs of one build differ by up to 5% there, so smaller gains are not shown.

| Change | Gain by itself |
|---|---|
| A request's end no longer moves all others in hand. An overloaded gRPC server has thousands on one connection, all with one target | It was 20% of that case's samples. Its back end went from 649 to 364 ns an event, with the other changes; its two other hosts gained 2 and 4% |
| The search of programs for threads' words looks only where four letters stand together | That thread went from 27 to 4 ms, and from 257 to 61. It was 5 to 10% of the whole, which a crowded machine's many neighbours overstate |
| Symbols dealt into piles before they are sorted, and no `strlen` of each export | They were 4% of the samples beside Node.js. Nothing showed for Java and PostgreSQL |
| Events between frames copied in runs, with excerpts and connections fetched four frames ahead | 5% and 5%, for Java and PostgreSQL |
| The encoder parts events in one pass in place of seven, and a lane in two | From 56, 53 and 58 ns an event to 48, 39 and 43, on recordings of Java, nginx and Go, at the same size. In a live collector 0% and 5% |
| A process with probes is asked once a second whether it still runs | Within the noise for a few backends |
| An entry and its exit checked in one turn, and a batch's events fetched ahead | Within the noise |
| A message's header taken in one copy | Within the noise |
| A JVM's version sought among its constants first | It was 8 ms, once |

We expected the encoder's fewer passes to halve it. A pass with no branch costs 2 to 10 ns an event, and one that branches on the type 15 to 19, so most of what the fusion saved went on mispredictions, we think.

| Tried, and not kept | Result |
|---|---|
| An entry and its exit as one record, which [an earlier note](sleeping-collector.md) hoped would halve the cost. As a bound, the entries of reads and plain calls were simply dropped | A fifth fewer events, and 1% less CPU |
| No zstd | 10% less CPU, for twice the bytes |
| ThinLTO of the collector, with a profile | 1%, 3% and -1% in three cases |
| Remembering which of Java's branches lead to traps | 157 ms for the thread that names frames, before and after |

### The result

Three alternating runs on an idle 32-vCPU EPYC VM, one case at a time, with a renewed profile. Frames and samples count as events here, which in `lab.bench` they do not.

| ns an event | 0.3.0 | This version | Ratio | [In the release's noisier runs](../product/whole-stitchers.md#the-release) |
|---|--:|--:|--:|--:|
| nginx | 262, 259, 244 | 171, 189, 172 | 0.66 | 0.85 |
| Java and PostgreSQL | 236, 252, 247 | 234, 256, 241 | 0.98 | 1.26 |
| Overloaded gRPC | 350, 478, 397 | 279, 328, 317 | 0.80 | 0.72 |

**The aim is missed, and PostgreSQL is not shown to be no worse.** Only overloaded gRPC's gain shows in both. The two builds differ in one more way, whose effect we did not measure: here the encoder's profile came from live collectors, and in the release it comes from simulated fleets.

### The roofline

With `--kernel-only`, which has no framer, link or runtime's name, Java and PostgreSQL take 0.55 of the default's CPU. That is what reading, ordering, checking and encoding each event costs in this design.
So half of 0.3.0 leaves next to nothing there for statements and for naming Java's frames, which alone is a fifth to a quarter of that host in its first seconds.

## A saturated nginx

Three runs of `python3 -m lab.overhead.slices --only constant --seconds 32` on an idle 32-vCPU EPYC VM with Linux 6.18, all builds in the same rounds. A run's 90% interval is 2 to 7 points each way.

| | Loses |
|---|--:|
| 0.3.0 | 18.4, 18.1, 21.8% |
| **This version** | **16.5, 15.7, 16.7%** |
| A write's exit takes TCP's own time, and reads no clock | 15.7, 15.1, 20.7% |
| No reply is read at all, and every status is 200 | 13.3, 14.9, 11.7% |
| `--kernel-only` | 12.6, 11.3, 13.7% |

The two trials are in the commit "Try TCP's own clock for writes, and reading no reply at all". The first shows no gain, and would end each write too early. The second bounds every cheaper way to read a status, such as from the socket's own pages.
**The aim is missed, and no way of reading messages can meet it:** the hooks take 12% with none read.

By `perf` on the Xeon VM, our programs are 8.0% of nginx: 3.7 their own code, 1.7 the clock, 1.5 three reads of user memory, and 0.9 the search of the reply's head.

## A verifier that we had not met

[Python's shorter walk](links-from-facts.md#shorter-walks) loaded on Linux 6.1, 6.12 and 7.3, and 6.18 refused it after a million instructions. Its state was on the stack, where the verifier follows each value through `bpf_loop`.
It now lies with the thread, and each step is a global function. Only the benchmark found this: no test boots a kernel between 6.12 and 7.3.
