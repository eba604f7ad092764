# Paths in a backlog

## The problem

Overloaded servers cost the slicer 4 to 16 times as much for each event as calm ones. The rules were not the cause: walking paths and packing them took 70 to 85% of the samples.
Thousands of hops wait through the same thousands of spans, and each walks them all.

| Recording of 12 s | Shares a hop | Threads named a hop | Shares under 1% of their hop | Notices of open hops, part of the CPU |
|---|--:|--:|--:|--:|
| Overloaded gRPC | 159 | 94 | 94% | 40% |
| HAProxy before a starved Python | 50 | 13 | 88% | 2% |
| Overloaded nginx | 17 | 10 | 53% | 20% |

We had blamed the likelihood model for HAProxy and for `lock_behind_jdk_client_futures`. It had about 3% of their samples.

## Method

`stitch-lab slice`, old and new at the same time on one CPU of a 32-vCPU AMD EPYC VM at a load of 50 to 90. Answers were compared with `stitch profile`, and request by request with `stitch requests --json`.

## Sampling every path: fast, and rejected

Past a budget for each host, a path looked at 8 evenly spaced instants, with a phase of its own. Short waits of one kind were pooled, and one was drawn by its length to stand for them. Waits for calls stayed exact. The commit is "Sample the paths of hops in a backlog".

| | gRPC | HAProxy | nginx | `lock_behind_jdk_client_futures` |
|---|--:|--:|--:|--:|
| Slicer's time, with the first four changes below | 0.22 | 0.39 | 0.66 | 0.09 |
| Error of one request's tiers, in points of its latency: p50, p99 | 0, 0.2 | 0, 2.8 | 0, 7.7 | 0, 0 |
| Of its kinds | 2.3, 31 | 12, 43 | 3.0, 21 | 18, 69 |
| Requests whose largest kind stayed | 94% | 82% | 99.6% | 73% |
| Holders of over 10% that were still named | 80% | 96% | 92% | 57% |

At 12 instants no share of `profile` moved by more than a tenth of a point, and at 8 no case of the corpus got worse. On that evidence we nearly kept it. Only the comparison of single requests showed the price: `show` would call a thread
that held a lock for a moment the holder of an eighth of the request. The product is for explaining each slow request, so ended hops are walked in full.

Two milder forms were weighed on paper. Folding light holders after a full walk saves only the packing, and makes them nameless or wrong. Walking a hop only when `show` asks needs its host's history, or its batches, for as long as its graph is kept.

## Sampling only open hops: rejected too

Notices of open hops are made again for each window, and the exact hop replaces them. So the commit "Sample the paths of open hops in a backlog" sampled those alone, at 16 instants. With the exact changes below it took gRPC to 0.58, against 0.70 without.
But a caller that times out takes its callee's notice into a final request, and a backlog is just where callers do. The callee cannot know which notices those are.

A wrong guess on the way: we blamed it for gRPC's kinds, which moved by up to 30 points in single requests. They moved just as much without it. That host has more spans than its limit, so old ones are summed, and the sweep that does it had
moved by a few batches. With the old moment the sums were the same to a thousandth. So in such an overload the exact walk is itself rougher than it looks.

## What was kept

| Change | What it removed |
|---|---|
| Samples are indexed by thread once, not copied and sorted for each hop | 8% on gRPC. Long hops now see all of their threads' sleeps, not one in so many |
| A thread, lock or stack notes its own place in the hop in hand | Linear searches through up to 256 of them |
| The heaviest holders are found by selection, and only those that lose their names are summed again | 16% on gRPC |
| A holder's own wait for a lock is walked only where it shows | Most of 30% on the JDK's futures |
| The trail of a hop with no calls reuses its packed segments | 3% |
| Between sweeps, which now go by the clock, only the batch's threads are tidied | 2 to 3% wherever there are goroutines or many threads |
| A request that is surely owed a reply is no candidate for a one-way message | A walk of all threads every 50 ms: 2% on gRPC |
| A lock remembers the thread whose tid it holds | A walk of all threads for each hung request: 24% of the corpus's `stall_then_calm` |
| Hung requests that end together share one sorted list of workers | A walk of all threads for each: `stitch-lab crowd --threads 20000` takes 0.44 of the time, with the same digest |

Those are shares of `perf` samples before the change; only the last was timed by itself. All together, with [the compiler's profile](../product/compiler-options.md#a-profile-after-all), in two runs:

| Against 7023a36a | gRPC | HAProxy | nginx | JDK futures | `stall_then_calm` |
|---|--:|--:|--:|--:|--:|
| Slicer's time | 0.68, 0.70 | 0.87, 0.90 | 0.92, 0.94 | 0.72, 0.74 | 0.53 (one run) |

The aim was a third, and is missed. The floor of a full walk is its output: a span costs a miss of the cache in another thread's timeline, and a share costs about 50 ns to name and pack. For gRPC's 14 million shares that alone is a sixth of the old time.
