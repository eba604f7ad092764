# Store every request whole, and sample only the sums

**Problem.** After the slicer, a hop cost more with a linker than with the partitions: 2,400 ns on nginx, and 50,000 in overloaded gRPC (`stitch-lab linker`, [before](linking-and-assembly.md)). The aim was 700 where the first figure was 1,710, on a faster machine.

**The plan was thin requests.** The linker would find each request's tiers from skeletons, and store those. Only slow and sampled requests would get their packed hops, and the others' detail would be derived when asked, for 15 minutes.

**Result.** Thin requests were not built, since at best they cost what whole ones now do. Every request is stored whole, and only the walking of paths for summaries is sampled. @RESULT@

All figures are from a 32-vCPU Xeon (Emerald Rapids, 2.1 GHz) VM with a load of 30 to 110, by user CPU with tcmalloc preloaded, with old and new running side by side. Trust ratios to about 10%.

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
| It stops falling after the slowest eighth | Without that, a p50 rise of 1 ms on an overloaded HAProxy gave a lock 20% for 29%, which took it out of the verdict's sentence. A rise of the median is a small difference of two large sums. This takes about 20 ns a hop on nginx, and more in overload |
| Requests with stacks, and failed ones, are ranked apart | Stacks are sparse already. A twentieth of them would name no function |
| A draw by hash, not every nth request | A balancer's round robin has a period too |
| All are walked in a task of up to 128 requests | Light traffic stays exact, and saves a second decoding |
| Rounding goes to a request's last row | The first version lost 2 parts in a million, and `test_stacks_hold_all_the_time` wants none |

A callee's own time used to come from one request in eight. It now comes from the same sample, and that rule is gone.

@ACCURACY@

## What each change gained

@GAINS@
