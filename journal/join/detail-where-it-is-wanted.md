# Store every request whole, and sample only the sums

**Problem.** After the slicer, a hop cost more with a linker than with the partitions: 2,500 ns on nginx, and 55,000 in overloaded gRPC (`stitch-lab linker`, [before](linking-and-assembly.md)). The aim was 700 where the first figure was 1,710, on a faster machine.

**The plan was thin requests.** The linker would find each request's tiers from skeletons, and store those. Only slow and sampled requests would get their packed hops, and the others' detail would be derived when asked, for 15 minutes.

**Result.** Thin requests were not built, since in calm traffic they would cost about what whole ones now do. Every request is stored whole, and only the walking of paths for summaries is sampled. A hop now costs 0.56 to 0.67 of what it did. **The aim is missed:** it was 0.41, and the ratio would make nginx about 1,000 ns on that machine.

All figures are from a 32-vCPU, 2.1 GHz Xeon VM with a load of 30 to 110, by CPU time with tcmalloc preloaded, with old and new running side by side. Trust ratios to about 10%.

## Where the time went

The profile of 7023a36a showed the same work done twice. The owner decoded every segment to make a skeleton. The linker built each tree and walked it for tiers. The assembler decoded, built and walked again. Storing (supply, columns and zstd) was a sixth.
In overload it was plainer still: a hop has kilobytes of segments, and decoding, walking and summing them was three quarters of the cost.

## Thin against whole

A thin request saves the fetching and storing of its packed hops. It needs tiers and all that is counted in its skeletons. Both sides could be measured without the thin store itself:

- **The most that it saves:** supply and assembly with nine in ten requests taken out of each task, so that nothing at all is done for them.
- **The least that it adds:** pushing, reading, linking and saving with tiers (7023a36a, which has `TierBlamer`), less the same without.

| ns a hop | nginx | PostgreSQL | Overloaded nginx | Overloaded gRPC |
|---|--:|--:|--:|--:|
| Supply and assembly: whole; a tenth | 982; 189 | 1,072; 195 | 3,769; 1,622 | 22,696; 9,929 |
| **Saved at most** | 793 | 877 | 2,147 | 12,767 |
| Before assembly: with tiers; without | 1,245; 613 | 1,107; 405 | 4,107; 1,517 | 10,222; 3,138 |
| **Added for tiers** | 632 | 702 | 2,590 | 7,084 |

A thin design must still count every call and host (190 ns on nginx by the profile), and encode and compress its thin graphs (we estimate 100). It could win back about 200 if the slicer wrote its skeletons, and most of the added time in overload.
So it is level when calm. In overloaded gRPC it could save 5 to 10 µs of the 250 that a hop costs a whole stitcher.

Against that: a second stored format, host windows kept for 15 minutes at 85 bytes a hop where columns take 19, weights in every reader of graphs, and a `show` that says less after a quarter of an hour. It would also put more work in the linker, which is the one place that all hops pass.

**What this gives up** is walking paths in the slicer only when a root asks. Finding and packing paths was 15% of a whole stitcher on nginx, and 32% in overload. That needs thin requests, and tiers that come from something cheaper than the walk and yet never contradict it. A prototype's agreed for 82% of gRPC's requests. It was not tried.

## The sample

The assembler chooses, since it has the roots and a task follows from the records alone. `BlameSample` ranks requests by latency within their endpoint, and draws within each band of latency. So each band's count and time stay exact, and only the split of that time is estimated.

| Choice | Why |
|---|---|
| The chance falls as 1 over the rank | One rule serves every percentile. A threshold plus a flat 3% would be exact at p99 and poor at p95 |
| It stops falling after the slowest eighth | Without that, a p50 rise of 1 ms on an overloaded HAProxy gave a lock 20% for 29%, and with it 24%. A rise of the median is a small difference of two large sums. By the profile it costs 20 to 30 ns a hop on nginx, and in overloaded gRPC it took back half of the sample's gain |
| Requests with stacks, and failed ones, are ranked apart | Stacks are sparse already. A twentieth of them would name no function |
| A draw by hash, not every nth request | A balancer's round robin has a period too |
| All are walked in a task of up to 128 requests | Light traffic stays exact, and saves a second decoding |
| Rounding goes to a request's last row | The first version lost 2 parts in a million, and `test_stacks_hold_all_the_time` wants none |

A callee's own time used to come from one request in eight. It now comes from the same sample, and that rule is gone.

`why --input` with the sample, against the same build walking every request. A share is that of a tier and kind.

| Recordings | Questions | With causes | Other state or first cause | Largest difference of a share, at p99; at p50 |
|---|--:|--:|--:|--:|
| The corpus's 33 verdicts and scenarios, most of them light | 66 | 34 | 0 | 0; 0.1 points |
| The benchmark's eight real workloads, asked with no range | 16 | 4 | 0 | 0.4; 0.5 |
| Thirds of those against each other, where only the machine's noise rises | 48 | 5 | 0 | 1.5; **5.5** |
| 300 simulated hosts with a lock, a disk or a stall, at 18,000 requests/s | 6 | 2 | 0 | 0; 0 |

In the last, one ledger of a hundred had the lock or the slow disk, which shows only at p99.9. There both builds gave the same sentence, with the host. Six more simulated incidents on 30 hosts agreed too, with the first version of the sample.

The 5.5 points miss the aim of 2. It is that rise of 1 ms on HAProxy: the first cause stays at 40%, the second falls from 29 to 24% and so out of the verdict's sentence, and a queue is listed with 5%. Only more requests would help, since these are kinds of time within one tier, which nothing shows before the walk. By the square-root law it would take nearly all of them.

## What each change gained

Medians of three runs, 7023a36a and then now, in ns a hop. The last column has each run's ratio.

| | Push | Read, link and save | Supply | Assemble | All | Ratios |
|---|--:|--:|--:|--:|--:|--:|
| nginx | 448, 86 | 793, 432 | 116, 89 | 1,198, 912 | 2,555, **1,519** | 0.48, 0.59, 0.59 |
| PostgreSQL | 453, 88 | 645, 329 | 133, 100 | 1,531, 1,248 | 2,758, **1,752** | 0.64, 0.64, 0.63 |
| Redis | 501, 91 | 732, 362 | 129, 100 | 1,354, 1,056 | 2,721, **1,612** | 0.67, 0.60, 0.59 |
| gRPC | 700, 106 | 771, 434 | 185, 155 | 3,530, 1,956 | 5,208, **2,683** | 0.71, 0.54, 0.51 |
| Chatty | 664, 116 | 968, 468 | 146, 111 | 1,818, 1,711 | 3,600, **2,406** | 0.75, 0.67, 0.67 |
| 100 simulated hosts | 628, 116 | 1,116, 635 | 227, 177 | 1,840, 1,334 | 3,838, **2,294** | 0.60, 0.60, 0.59 |
| Overloaded nginx | 1,803, 249 | 2,179, 986 | 595, 486 | 4,944, 3,520 | 9,566, **5,247** | 0.56, 0.56, 0.55 |
| Overloaded HAProxy | 2,490, 240 | 1,368, 633 | 519, 446 | 19,300, 12,884 | 23,663, **14,197** | 0.63, 0.58, 0.60 |
| Overloaded gRPC | 11,033, 2,361 | 4,237, 2,151 | 2,542, 2,359 | 36,745, 30,684 | 54,518, **37,564** | 0.69, 0.67, 0.67 |

Chatty has 18 requests a window, so all are walked. Overloaded gRPC has about 500, of which nearly half are.

| Change, each in one or two runs | Gain |
|---|---|
| No tiers or trees in the linker; a skeleton is made of a hop's first bytes, and a task is its orders | 630 ns on nginx, and 2,600 when it is overloaded. Pushes have 40 bytes a hop for 50 |
| The sample, in its first version | Assembly from 1,160 to 800 on nginx, 3,100 to 1,700 on gRPC, and 17,000 to 11,000 on HAProxy |
| zstd level 1 for shapes and texts, with room reserved for a fold's owners | 10 to 24% of assembly in overload, for 3 to 6% more bytes there. None when calm |
| Picks placed by id; a call guessed from its position, and covers sorted by insertion | 20 to 40 ns of linking |
| Trails found by connection | 300 ns in overloaded nginx |
| A call's children chained, in place of a second counting sort | 40 ns |
| A tier's hash kept with its site; few callees sorted by counting | Within the noise |

We had guessed that sorting and searching covers was most of linking. It is cache misses on four arrays, each larger than the core's cache for one window, and no line has a tenth of them.

## What is left

The profile is flat. On nginx, columns and zstd are 190 ns, decoding 100, counting calls and sites 150, trees 100, linking 300, and pushes, reading and supply 200. A whole stitcher spent 27% here, and 52% in the slicer.
The floor in [cost-of-a-hop.md](cost-of-a-hop.md) for these stages, with paths summed for a tenth, is about 1,100 instructions, or 200 ns. Getting near it would take one flat record of a hop from the slicer to the columns, with no packed form between.
