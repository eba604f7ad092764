# Where whole stitchers spend a request

**Problem.** For 0.4.0 a request was to cost half of what it did in 0.3.0, and a third in overload. Each stage had been tuned alone, and each showed a large gain. Then the whole showed none.
These are three alternating runs of `lab.bench --quick --seconds 8` on an idle 32-vCPU VM, with each version recording its own inputs:

| µs a request, geometric mean of the real workloads | | | |
|---|--:|--:|--:|
| 0.3.0 | 32.5 | 44.1 | 37.4 |
| 960b0833 | 38.2 | 37.3 | 39.3 |

The ratios were 1.20 for nginx, 1.18 for Redis, 0.99 for PostgreSQL, 0.98 for the chatty service, 0.87 for gRPC and 0.82 for HAProxy; in overload 1.03 for nginx and 0.87 for gRPC. The simulated fleet gave 20 M events per CPU-second against 19 M.
The collector took 0.57 to 0.92 of its CPU, but 1.36 on PostgreSQL, and 0.43 to 0.51 of its memory.

**Result. The aims are missed.** We guessed that the running cluster hid some large cost that no stage's own benchmark has: start-up, polling, checkpoints, or work done twice. It does not.

## The account

`perf record` at 10 kHz of three stitchers, user and kernel, from the start of a replay at full speed until all was final. A sample belongs to the file of its outermost function.
The machine was a 32-vCPU 2.1 GHz Xeon VM at a load of 50, also while it recorded, so these servers had longer queues than on an idle one. One run each of 960b0833's code, in µs a request:

| | nginx | PostgreSQL | Redis | HAProxy | gRPC | Chatty | nginx, overloaded | gRPC, overloaded | Fleet |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Decoding, with zstd | 2.0 | 1.2 | 1.0 | 1.4 | 4.1 | 40 | 2.6 | 3.2 | 15.3 |
| Rules and upkeep | 9.7 | 5.0 | 9.3 | 4.3 | 20.0 | 159 | 18.6 | 33.8 | 43.8 |
| Paths and packing | 7.4 | 4.9 | 8.3 | 3.0 | 7.8 | 148 | 34.2 | 111.1 | 24.7 |
| Linking and trees | 5.1 | 1.9 | 3.4 | 2.7 | 3.1 | 102 | 9.3 | 21.5 | 13.0 |
| Sums | 2.2 | 1.2 | 1.6 | 1.5 | 2.2 | 62 | 4.5 | 22.9 | 3.7 |
| Columns, with zstd | 2.3 | 1.0 | 1.6 | 1.1 | 2.0 | 65 | 6.0 | 14.0 | 7.0 |
| Copies, hashes and the allocator | 2.9 | 1.7 | 2.7 | 2.0 | 3.9 | 79 | 10.3 | 30.4 | 13.1 |
| The cluster's code and other libraries | 1.4 | 1.5 | 1.8 | 2.3 | 2.5 | 81 | 4.5 | 10.4 | 7.7 |
| The kernel: new pages | 0.7 | 0.3 | 0.6 | 0.4 | 0.7 | 18 | 2.4 | 5.3 | 3.0 |
| The kernel: sockets, disk and wake-ups | 2.1 | 2.0 | 2.5 | 2.8 | 3.0 | 95 | 8.7 | 14.3 | 9.8 |
| The hooks of collectors on the same machine | 0.4 | 0.4 | 0.6 | 0.5 | 0.6 | 26 | 2.5 | 2.4 | 2.0 |
| **All** | **36.3** | **21.1** | **33.4** | **21.8** | **49.8** | **875** | **103** | **269** | **143** |

No source line has over 1.3% in any calm case.

| Suspect | Found |
|---|---|
| Zeroing huge pages, and page faults | 1 to 2%. nginx takes 330 faults, and took 44,000 with 0.3.0 |
| Checkpoints | Next to none in a replay of a second. At the recorded pace, writing one out is 0.2%, and 0.9 to 1.4% with Go, and its zstd about as much again |
| Slicing or assembling twice | At the recorded pace, the rows for rules, paths, linking and sums of nginx, PostgreSQL and gRPC stay as they are, within the noise |
| Idle polling | At that pace a request costs 8 to 15 µs more on those three, mostly in the cluster's code, libraries and the kernel. That is about 1% of a core for each stitcher. The benchmark hardly sees it |
| The loop and the disk threads | 13% and 7% in calm cases. The largest call is `sendmsg` with 2.5%, and syncs take 1.5% |

## Recordings differ more than versions do

Two clusters ran at once on the same two CPUs, and took the same recordings, which 0.3.0 had made. One run each:

| µs a request | nginx | Redis | PostgreSQL | HAProxy |
|---|--:|--:|--:|--:|
| 0.3.0 | 50.2 | 23.5 | 28.1 | 32.2 |
| 960b0833's code | 44.7 | 23.1 | 25.1 | 27.5 |
| Ratio | 0.89 | 0.98 | 0.89 | 0.85 |

So on equal input the new code is not slower. But it took 33 µs on its own recording of Redis, with as many events, made while the machine was busier. Paths cost three times as much there, since requests had queued behind each other in Node.js.
That may be the 1.18 and 1.20 above, together with the 6% more events that the new collector sends for nginx; those recordings were not kept. A comparison in which each side records its own inputs cannot tell differences of under about 20%.

## What was changed

These were the largest lines that could go with no change to any answer. The slicer's digests stayed the same on the corpus's 112 recordings, and the windows on the eight real ones above.
A changed function loses [its profile](compiler-options.md), which costs more than any of these gains: before that was renewed, the slicer was up to 3% slower. So they were not timed apart, and the figures are shares of the samples beforehand, which bound each gain.

| Change | At most |
|---|---|
| Reads and samples are searched from where the last search ended, as timelines were | 1.3% on PostgreSQL, 0.7% on Redis |
| A hop's long series of calls is searched from its end | 1.5% on the chatty service |
| A reply no longer moves all of its connection's open streams | 1.8% on overloaded gRPC |
| Labels have two places in their cache, and short ones are compared in line | 0.7%, and 1.2% in overload |
| No search for the rest of a request that was read whole, nor among samples that were dropped | 0.7% on Redis |
| Bundles are fetched ahead | 0.6% on nginx |
| Recent hand-overs of locks are found from the end | 0.5% on the fleet |

With a renewed profile and that day's other mends, `stitch windows --input` took 0.955 to 1.014 of the time before, with a median of 0.98: three runs of each of the eight, old and new at once on one CPU.

## The last comparison

Three alternating runs of `lab.bench --quick --seconds 8 --seed 4417` on an idle 32-vCPU AMD EPYC VM, each with recordings of its own. New is cc068b91 with the changes above, and with the collector's profile not yet renewed. Every audit balanced. Ratios are of medians.

| | µs a request: 0.3.0 | New | Ratio | Collector, ns an event: 0.3.0 | New | Ratio | Its MB: 0.3.0; new |
|---|--:|--:|--:|--:|--:|--:|--:|
| nginx | 25.5; 26.0; 23.9 | 22.5; 25.2; 21.4 | 0.88 | 336; 364; 329 | 255; 256; 272 | 0.76 | 271; 123 |
| PostgreSQL | 15.1; 14.2; 13.5 | 14.8; 15.8; 15.1 | 1.07 | 292; 292; 255 | 303; 325; 324 | 1.11 | 256; 128 |
| Redis | 16.6; 15.7; 15.7 | 16.6; 17.0; 17.0 | 1.08 | 457; 392; 416 | 392; 353; 401 | 0.94 | 275; 138 |
| HAProxy | 20.5; 20.5; 22.0 | 19.5; 21.0; 19.5 | 0.95 | 602; 564; 620 | 478; 458; 476 | 0.79 | 247; 108 |
| gRPC | 33.3; 30.1; 39.6 | 33.9; 32.3; 32.3 | 0.97 | 376; 358; 356 | 287; 308; 277 | 0.80 | 269; 135 |
| Chatty | 776; 891; 1,063 | 920; 891; 833 | 1.00 | 455; 423; 503 | 361; 333; 354 | 0.78 | 246; 111 |
| nginx, overloaded | 66.5; 74.0; 74.1 | 61.7; 60.3; 54.2 | 0.81 | 873; 846; 1,024 | 491; 512; 456 | 0.56 | 264; 119 |
| gRPC, overloaded | 396; 359; 272 | 409; 169; 378 | 1.05 | 884; 905; 840 | 970; 799; 897 | 1.01 | 276; 128 |
| Fleet | 132; 131; 134 | 121; 107; 111 | 0.84 | | | | |
| Geometric mean of the first six | 38.8; 38.4; 41.0 | 38.7; 40.0; 37.8 | **1.00** | | | | |

So the stitchers cost what they did, and PostgreSQL and Redis are a little worse. The new collector sends 2 to 7% more events for those two. The fleet gave 18.5, 21.1 and 20.1 M events per CPU-second, against 17.0, 17.1 and 16.7.

## The release

The same for 58db2b40, with both profiles renewed and seed 8821. Two cases ran at once, each on 16 of the vCPUs. The VM's own host was busy in the new version's last two runs and 0.3.0's last: the vCPUs waited 45 to 74 s in each, against 9 to 13. Every audit and verdict was right.

| | µs a request: 0.3.0 | New | Ratio | Collector, ns an event: 0.3.0 | New | Ratio | Its MB: 0.3.0; new |
|---|--:|--:|--:|--:|--:|--:|--:|
| nginx | 26.9; 23.0; 25.5 | 25.9; 22.7; 23.9 | 0.94 | 353; 321; 318 | 242; 285; 274 | 0.85 | 258; 126 |
| PostgreSQL | 15.1; 17.9; 14.8 | 16.7; 15.4; 16.0 | 1.06 | 259; 287; 258 | 326; 291; 393 | 1.26 | 256; 125 |
| Redis | 19.1; 15.7; 26.3 | 18.2; 18.2; 18.8 | 0.95 | 454; 422; 729 | 371; 319; 411 | 0.82 | 276; 139 |
| HAProxy | 24.0; 21.0; 19.5 | 17.5; 24.0; 79.9 | 1.14 | 612; 716; 589 | 450; 432; 1,030 | 0.74 | 246; 111 |
| gRPC | 30.4; 42.6; 40.4 | 32.3; 46.0; 41.4 | 1.02 | 382; 349; 344 | 269; 343; 342 | 0.98 | 277; 133 |
| Chatty | 1,040; 973; 1,879 | 1,007; 1,007; 1,074 | 0.97 | 574; 498; 452 | 337; 311; 376 | 0.68 | 246; 112 |
| nginx, overloaded | 96.6; 82.7; 71.6 | 68.1; 65.8; 67.5 | 0.82 | 776; 1,093; 1,061 | 527; 457; 487 | 0.46 | 253; 121 |
| gRPC, overloaded | 306; 397; 252 | 314; 364; 311 | 1.03 | 944; 968; 926 | 729; 637; 681 | 0.72 | 262; 130 |
| Fleet | 134; 122; 144 | 132; 120; 118 | 0.89 | | | | |

The geometric mean of the first six ratios is 1.01 for the stitchers, and 0.87 for [the collector](../collector/cost-on-hosts.md).

## What failed

| Try | Result |
|---|---|
| ThinLTO across all seven hot libraries, with hot code placed together, and a profile trained on the very recordings that were then timed | 0.96 to 1.005 of the time of `stitch windows --input`, with a median of 0.98. It is an upper bound, and the link took minutes |
| The 128 searches of a sampled queue eight at a time, in step and with no branch | No fewer samples than the one search that widens from the last answer |

## The roofline

[The floor](roofline.md) for this design is 54 ns an event, or about 6 µs for a request of nginx. The best run here took 24. Half of 0.3.0's cost would be 0.56 of today's.
If paths, packing, sums and columns cost nothing at all, nginx would still be at 0.67, and gRPC at 0.76. In overload a third needs the same and more: without them nginx is at 0.57 and gRPC at 0.45.
The fleet needs 0.55, and decoding, rules and the last five rows of the account are 0.66 of it.

So no stage can deliver the aim, and neither can [thin requests](../join/detail-where-it-is-wanted.md). It would take fewer events for a request, or rules that run on the hosts.
