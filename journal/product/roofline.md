# What an event could cost a stitcher

## The floor

For the nginx workload: about 90 events a request, 88% of them markers, and 2.3 bytes each. Only the first row is measured (`stitch-lab profile`, 18 to 24 ns on five real recordings). The rest is arithmetic for a core
of about 3 GHz that copies 10 GB/s and loses 5 ns to a wrong branch.

| Part | Needs at least | ns an event |
|---|---|--:|
| Decoding | As today | 20 |
| Applying a marker | One wrong branch, and two cache lines that are already near | 10 |
| A hop | A walk of 15 spans, then 130 bytes written once, moved once, read once and compressed: 500 ns for 25 events | 20 |
| Wire and disk | 2.3 bytes through five copies and two checksums, and a tenth of a 20 µs call for each 1,000 events | 4 |
| | | **54, or 18 M a second** |

So 20 M is beyond this design without a cheaper encoding, and 10 M is about half of the floor's speed.

## Where we stand

| | ns an event | Share of the floor's speed |
|---|--:|--:|
| f5fd572 | 216 | 25% |
| df449d5, with this version's features | 284 | 19% |

Those are the medians of three alternating runs; the manual has all five workloads. After them the slicer gained 3 to 7% of its own time ([slicer](../slicer/slicer-speed.md)), and the whole was not measured again.
We could not compare `grpc`, since the workload waits for probes that the old collector never places, nor the new fleet shape, whose batches the old stitchers do not read.

A profile of the real-mix fleet, taken halfway through the work on a busy machine:

| Part | Share |
|---|--:|
| Applying markers | 27% |
| Walking paths and packing hops | 20% |
| The kernel | 16% |
| The join | 11% |
| Decoding | 7% |
| Copies and the allocator | 6% |
| Columns and compression | 4% |
| Summaries | 3% |
| Other | 6% |

## What this says

We meant to change the structure once the wrong answers were mended, and they took all the time. Each mend added to the path of every hop, and no single one stands out: following waits is 4 to 10% of the slicer,
columns 5% of the whole, and frames add a quarter more events to decode and apply.

We had expected the hand-offs between threads to be the first prize. The loop and disk threads are 10 to 13% of the CPU, so removing them might gain 3%. The slicer is nearly half. The
largest step left is to walk a path only for slow requests and a sample of the others, and to derive the rest from the stored batch when someone asks to see them.

## The simulated shape

`--shape real` has five hops of 42 events and 82% markers, but no frames, and more scheduler events (43%) than sockets' (22%). It costs 200 ns an event against nginx's 284, so it is still 30% too cheap. Adding frames should close most of that.

## A second round

| Change | Gain, by itself |
|---|---|
| [Decoding and rules](../slicer/slicer-speed.md), with batches of version 4 | 10 to 16% of the slicer |
| [The life of a hop](../join/cost-of-a-hop.md) | 13 to 22% of the join, and 1 to 6% of the slicer |
| [Partitions by load](../join/partitions-by-load.md) | 3 to 29% of the whole on these light workloads, on noisy cores |
| [The loop and the disk](../cluster/loop-and-disk.md) | Not measured as a whole |

Together they took nginx from 284 to 220 ns an event, which is 25% of the floor's speed, and where the first release stood. The five workloads are within the noise of that release, with all of this version's features on.

A profile of whole stitchers on a quiet machine has no function above 7%, and the kernel has 15 to 25%. The slicer's own study found that instructions decide and stalls hardly do, so no change of layout will halve this.
Only doing less will. What is left is the step that we named last time and again did not take: detail only for slow requests, with the rest derived from stored batches on demand. Batches are 1.5 bytes an event, less than
three times the graphs, so they could be kept in their place. It changes what `show` must do for a fast request, and the sums need every request's blame, so it needs running sums first.

The `real` shape now has frames and reads that find nothing, and costs 183 ns an event. The HAProxy workload had one Python process, which was overloaded, and now has four, so its figures do not compare with the earlier ones.
