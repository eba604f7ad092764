# The collector sleeps, and its rings grow only in bursts

**The problem.** The aim was half of 0.3.0's CPU and memory, and the new readers had added 10 to 60% to the first. A host with no events at all paid 0.9% of a CPU, and every host with 32 CPUs 265 MB.
Most of a fleet is light. Figures are from `python3 -m lab.overhead.process`, which has all builds trace the same servers at once, on a 32-vCPU Xeon VM with a load of 30 to 100.

## Where a light host's time went

Half was in the kernel. Fifty polls a second each made a dozen system calls and found every cache cold, at 150 µs or more. Three background threads woke twenty times a second between them, at 60 to 80 µs each.
The survey of connections walked 131,072 empty buckets each second, and zstd was set up twenty times for each batch of thirty events.

| Change, on a host with 300 to 600 events a second | CPU against 0.3.0 |
|---|--:|
| Before | 1.31 |
| One poll for each batch of 100 ms, unless the kernel side rings | 0.75 |
| One batch for [each window](../cluster/light-hosts.md) and two polls; a list of served connections for the survey; threads that wake once a second; short columns not packed | 0.20 |

The four in the last row were made together. By the profile before them, the threads were 28%, the survey 15% and zstd about 10%.

## The bell

A longer sleep must lose nothing, so the kernel side wakes the collector, with one interrupt at most for each poll. The next poll is then no later than it used to be.

| It rings for | Or else |
|---|---|
| A ring that is a 16th full, or less | A burst would have less room than before |
| A new process, and a sample of a young one | Probes, claims and names of functions would come late |
| A question about a Python type | Each step of a walk would take 250 ms to learn |
| A transfer that was cut short | A framer that needs more would get it late |
| The first unsent bytes, and the first io_uring | Their hooks would be attached late |

A new socket does not ring. Until it has orders more of it is copied, never less.

**One thing is worse.** The kernel counts the programs that it skips, but does not say when. The first such gap is therefore as long as the sleep, up to 250 ms where it was 20. For a minute after any gap the collector polls as before.
That is also why it does not sleep for a whole window. Such skips have since been [dated](collector-preemption.md#dating-a-skip).

A test's wait for a new socket's orders was raised to 0.2 s with this change. It passes with no wait at all, so nothing was lost there, and it is back at 0.05.

## Memory

Rings were 200 of the 265 MB, and a calm host uses a hundredth of them between two polls.

| Option | Why or why not |
|---|---|
| Smaller rings | Less room in a burst or a stall |
| One pool for all CPUs, or a ring for each pair | More room for one busy CPU, but less when all are |
| An arena, whose pages come on demand | Not on Linux 6.1 |
| **A small ring, and pages from a hash table that is not preallocated** | Chosen. The room is the same |

Positions stay those of the whole ring. A record that would overwrite an unread one goes to a block, which the kernel allocates and the collector reads and deletes by system calls. The block is made before the slot is taken, since a slot that cannot be written would stop the reader for ever.
Events keep an eighth of their ring, and excerpts the half in which they were never cut short. That is 141 MB in all, of which 43 are hash tables that must be preallocated because they evict. A host that has no free page at all during a burst now loses events, and counts them.

The slow way of emitting first took four functions, and broke the 512 bytes of stack on Linux 6.1. Several tries at trimming it each failed in another chain of calls. The real waste was an array of 64 bytes for picking a call's argument.

## A busy host: the aim is missed

callgrind counts 1,200 instructions for each event of an nginx proxy, for 0.3.0 and for this version before the third change below. The processor gets through about 1.5 a cycle, so they are the cost.

| Stage | Instructions an event | Least that we see for it (estimated) |
|---|--:|--:|
| Reading rings | 58 | 20 |
| Ordering | 52 | 30 |
| Checking calls, and copying into the batch | 100 | 50 |
| Framers, names and links | 620 | 300 |
| Encoding | 270 | 200 |
| zstd | 100 | 80 |

So even the roofline of this design is 0.57 of 0.3.0, before sampling and the fixed costs. No line of source is over 2%.

| Change | Gain by itself |
|---|---|
| The bell, the survey's list and short columns, at 50,000 to 200,000 events a second | From 1.1 to 1.5 times 0.3.0, to 0.92 to 1.07 |
| Batches of 16,384 events or more, a buffer that is reused while it is in the cache, fewer buckets for sorting, a filter in the search for threads' words, and a cache of statements | 6 to 10%, together |
| An HTTP head's lines in one loop, names of routes in a plain buffer, omissions by a table | 10% of the instructions |
| [Replies read in the kernel](replies-in-place.md) | 9% under a saturated nginx |
| Events made in their place, with prefetches | 1%. We had expected 8: the profile blames stalls on the instruction that meets them |
| [A compiler's profile](../product/compiler-options.md#a-profile-after-all) | 12% for nginx, 7% for Node.js and Redis, 5% for Java and PostgreSQL. It was trained on these servers |
| Huge pages for the heap | 3% for 5 MB. Not kept |

The cache of statements takes a text only when it comes a second time, since most with literals never do. It keeps shapes and no text.
What could still halve it is to keep a call's entry, exit, frame and note as one record from the ring to the batch. They are now made four, and joined again by the encoder.

[The manual](../../docs/performance.md#the-cost-of-tracing) has the final figures. Java and PostgreSQL gain least, since naming Java's frames is new and a quarter of that host's cost. Its reads are system calls, which the other collectors on the machine made dearer.
Before the profile, at a load of 80, three runs gave 0.67 to 0.73 for nginx, 0.89 to 0.95 for PostgreSQL, 0.55 to 0.65 for Redis and 0.77 to 0.88 for gRPC. The final runs, at a load of 100 to 150, were no better.
