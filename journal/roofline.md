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

Those are the medians of three alternating runs; the manual has all five workloads. After them the slicer gained 3 to 7% of its own time ([slicer](slicer-speed.md)), and the whole was not measured again.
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
