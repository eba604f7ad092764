# What a light host costs

**Problem.** 128 stitchers collapsed under 2,500 hosts of 1,000 events/s, which three could carry. The aim was 1% of a core for an idle stitcher, and 0.05% for such a host.

**How we knew where it went.** 16 stitchers with 312 hosts have the same share each as those 128, and are cheap to run. We read each thread's CPU time and wake-ups from `schedstat`. An idle
stitcher already took 0.44%, and a host 0.145%. The profile was flat, with no function over 3%, and the loop woke 260 times a second at 70 µs each. So the cost was cold caches, and only fewer occasions could help.

All runs are on a 32-vCPU VM whose load was 20 to 130. The same build differed by up to 40% from one minute to the next, so only the two figures in one row may be compared. Wake-ups and packets hardly vary.

## Each change by itself

For the median stitcher, with its 19.5 hosts:

| Change | % of a core | Wake-ups a second: loop; disk; compute | The cluster's packets a second |
|---|---|---|---|
| One batch a window, cut at one instant by all hosts | 3.14 to 2.10 | 257 to 168; 123 to 73; 67 to 34 | 6,150 to 3,930 |
| Slow ticks at rest, commits on the wall clock's grid, one sync to note a seal, no poll beside a seal's read. Not measured apart | 1.94 to 1.61 | 168 to 129; 66 to 38; 31 to 28 | etcd's calls: 54 to 34 |
| Three followers for an owner's light streams | 2.17 to 1.77, and 2.01 to 1.69 | | 3,640 to 2,500, and 4,010 to 2,470 |

Light slicers also save checkpoints less often now, and the join was replaced meanwhile. Answers did not get older: 1.21 s at the median and 1.56 at p99 before, and 1.17 and 1.50 after.

## Where it stands

| | 7023a36a | Now | Aim |
|---|--:|--:|--:|
| An idle stitcher, of 16 | 0.44% | 0.35% | 1% |
| An idle stitcher, of 128: the median, and the planner | Not run | 0.69%; 3.9% | 1% |
| A host, on the median stitcher of 16 | 0.145% | 0.049% in the best run, and 0.07% in the worst | 0.05% |
| The same with a connection for nearly every host, as real collectors have | 0.32% | **0.08%** | 0.05% |
| A host, of 2,500 on 128, over the whole cluster | Not run | **0.08 to 0.11%** | 0.05% |

The 128 took 3.0 to 3.7 cores, and none was marked down in four runs. Answers were 1.77, 2.07, 2.07 and 2.18 s old at p99, where the aim was 2; the machine's load was 76 to 137, and three of the runs were profiled.
The same slicing cost a third more there than among 16, since 128 processes share the caches. What is left is flat. The largest single items are the join's calls to every owner for every window,
a walk of the whole roster whenever the results plane is poked (4%), and the planner's reports (a fifth of its 11% of a core).

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| Gather five batches into one call, or cut one? | Cut one | Gathering saves the calls, but not five headers, checksums and tables. One batch is also 29% fewer bytes at 5,000 events/s. Older collectors still gather for 250 ms: at 500 ms a new tenure went without definitions for longer |
| When? | 200 ms after the window's end, on every host | A slicer completes a window 150 to 200 ms after it, by its host's phase. Cutting at that would spread the calls over three commits, and the answer waits for the last anyway |
| One message for all of a pair's streams? | No new message | The transport already sends one turn's frames in one system call. What was missing was a pair with several streams |
| Which followers? | The next three by id | A bonus for a pair in use would have fought the balancer, and moved streams for ever. A ring is balanced by itself |
| Group heavy streams too? | No, and they are spread again when they grow | By arithmetic, eight heirs in place of twenty at 70% busy take three times as long to slice a dead owner's streams again |
| Fewer heartbeats or probes? | No | Failures would be found later |
| Only changed reports in a beat? | Not built | About 3%, and a lost beat would need its own repair |

A batch that is five times as long would have waited that much longer for the spool, so its wait now counts from its first events.

## Found on the way

- A collector asked three stitchers at random for the time. Among 128 about half of those calls need a new connection, and with TLS a handshake, which by arithmetic is more than the whole budget. The simulated fleet never asks, so no run showed it. It now keeps to three while they answer.
- The balancer evened out nearly idle nodes for ever, and each move is a new state for all to read. It now leaves a factor of three alone there. We did not measure that apart.
- Where batches are cut changes how many quiet events a request is counted with: 1 request of 159, and nothing else of any. A recorded fleet and a live one must therefore cut alike.
- With commits on a grid, a call is more often under way when its stitcher dies. The collector then waited 4 s for an owner that had long restarted, since its address was the same. The directory now tells the owner's incarnation.

## The collector's side

Its shipping thread took 0.20% of a core on an idle host, and takes 0.11%. At 360,000 events/s it takes 0.18% before and after. That is 5 ns an event, or 3% of the collector's process, so its
copy and two extra checksums of each batch were left alone. A healthy collector's spool costs 0.01%.
