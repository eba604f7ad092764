# Blame is summed from every request, and no waiting hop is dropped

**Problem.** Stored results depended on load and on the number of stitchers, in two ways. Hops that waited for a slow caller were shed past 16 MiB on a connection or 96 MiB on a linker. And blame came from [a sample](detail-where-it-is-wanted.md) of each task, while tasks are cut by load. The sample also put the shares of a small rise off by 5 points.

## The sample

| Option | Verdict |
|---|---|
| Choose by a hash of the request's id alone | A request cannot know how busy its window is, so light traffic would be sampled too. A band's time would no longer add up |
| Let the linkers choose, from the counts of the whole window | It needs each root's kind and latency in its skeleton, and another round of letters for the weights. The error stays |
| **Walk every path** | Chosen |

The error decided it. In the test of a small rise, 3,000 requests each wait 10 ms for the disk or in a sleep, and the rise is 1 ms. The share's standard error is `0.13 * sqrt((1 - f) / f)` for a sampled part `f`, so two points at two such errors need `f` = 99.4%. No sample passes that test. An earlier change had replaced it with one that allowed the product's own stated error.

**Cost.** On 9 simulated hosts with 200 requests a window, assembly went from 2,390 to 2,180 ns a hop: nearly all were chosen anyway, and were decoded twice. That measurement had another change in it, which only adds work. Busy real traffic was not measured again. When the sample came in, it took assembly from 1,160 to 800 ns on nginx and from 3,100 to 1,700 on gRPC, so we expect a stitcher to need 5 to 12% more CPU. The sampler is in [blame-sample.patch](blame-sample.patch). Previews still sample.

## Waiting hops

Shedding is deleted. What does not fit in memory goes to the heap's overflow file, within `--disk`. The limit came from storing a residue as one message of at most 256 MiB. Messages between stitchers may now have 4,000 MiB, and the time allowed for storing a residue grows with its size.

**Not built:** storing each waiting hop once, by the window that it came in. It would save rewriting the residue at each step, but each window's records list the open calls again, and the linker walks all that waits. So the cost of a step would still grow with what waits.
