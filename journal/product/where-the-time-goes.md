# Where the time goes at full size

The question, which one machine cannot answer: with 5,000 hosts on 48 separate two-core stitchers, in which
phase does a window's time go, do the machines compute or wait meanwhile, and why are the last ones last?

This is the table for the code of 0.5.0, taken before the join was replaced. [The same machines with 0.6.0](5000-hosts-and-the-new-join.md) are a file of their own.

## Method

48 stitchers on two-core AMD EPYC VMs with `--memory 4G`, one etcd member, and ten five-core machines that each ran
`stitch-lab fleet --hosts 500 --shape real --rate RATE`. One fleet had a lock incident, and another cut off one host from second 90 to 120.
The VMs are shared and their network is tunnelled, with a round trip of 2 ms. **Each load was run once.**

- [A patch](where-the-time-goes-marks.patch) made each stitcher log when it finished a phase of a window.
- `python3 -m lab.bench.machine` read each machine's CPU, disk and network counters every second.
- [An observer](where-the-time-goes-observer.txt) polled for windows and asked `why`, and [a script](where-the-time-goes-table.txt) made the table.

Times are seconds after a window's end. Each is the median over every fourth window of the period. The machines' clocks agree within tens of milliseconds.

## The table

| | 267,000 requests a second, calm | The same, after one host's 30 s cut | 667,000 a second, the target |
|---|--:|--:|--:|
| Period; windows measured | 20 to 85 s; 32 | 122 to 155 s; 16 | 30 to 85 s; 27 |
| **A window is shown: typical; slowest 1%** | **3.5; 5.2** | 4.1; 6.5 | **52; 58, and growing** |
| It is final: typical; slowest 1% | 3.5; 7.6 | 21; 37 | 52; 58 |
| **The limit** | **0.47** | 0.47 | **0.50** |
| A bare `why` takes: typical; slowest | 0.5; 1.1 | 3.0; 3.3 | 1.2; 3.3 |
| *Phases: half of the machines have finished; 90%; the last* | | | |
| Received and sliced, 48 machines | 0.49; 0.55; 0.70 | 0.59; 0.72; 0.88 | 10.9; 13.6; 16.4 |
| Skeletons pushed, 48 | 1.17; 1.20; 1.25 | 1.38; 1.40; 1.48 | 46.0; 46.1; 46.1 |
| Linked, 6 machines, or 12 at the target | 2.55; 2.73; 2.73 | 2.64; 2.68; 2.68 | 49.6; 50.0; 50.2 |
| Assembled and on two disks, 33 to 44 | 2.94; 3.09; 3.24 | 3.02; 3.14; 3.37 | 50.5; 50.8; 51.1 |
| Totals stored, the linkers | 3.17; 3.33; 3.33 | 3.28; 3.42; 3.42 | 50.8; 51.2; 51.3 |
| *The machines' time, in percent* | | | |
| Computing, in the stitcher | 25.5 | 33.0 | 36.5 |
| Sending: the tunnel, interrupts and all else outside the stitcher | 16.7 | 21.6 | 21.0 |
| Taken by the hypervisor | 6.1 | 6.4 | 7.8 |
| Idle, with a disk request out | 1.2 | 1.0 | 1.2 |
| **Idle, waiting for another machine** | **51** | **38** | **34** |
| Busy: the median machine; the busiest | 45; 81 | 60; 85 | 65; 80 |
| MB/s sent by a machine; its disk busy, percent of the time | 14; 6 | 23; 10 | 28; 13 |

The machines' time is over the whole period, since steps of several windows overlap and a counter cannot be given to one phase.
The middle column's phases are those of each window's first join. The audit of the lighter run balanced with 9,989,081,687 events. The heavier one was stopped a minute behind, and not audited.

**The limit.** At [the floor](roofline.md) of 50 ns an event, a window of 31 or 78 million events needs 16 or 41 ms of 96 cores. Ten trips over the network and three syncs add about 30 ms.
The first machine has sliced a window 0.42 s after its end, because collectors and slicers hold events that long by design. That is counted as given.
So the calm cluster takes 7 times the limit, and uses 390 ns of stitcher CPU an event, 8 times the floor.

## Why the last ones were last

- **Slicing and pushing:** no machine is last for long. The most frequent was last in 4 and 6 of 32 windows.
- **Linking:** a slower machine. One linker lost 27% of its CPUs to the hypervisor, was 81% busy, and was last in 24 of 32 windows. It stayed a linker throughout.
- **Assembly:** the last had lost 7 to 20% to the hypervisor. Each assembler also fetches from every owner, so it waits for the slowest of 48.
- **Storing the totals:** waiting for others. The first linker sums every other's figures, and was probably the one that was last in 25 of 27 windows at the target.

## What follows

**The machines mostly wait, and the tail is not the cause.** In the calm, the five tails from 90% to the last add up to 0.35 s of 3.5. The time is between the phases:

| Calm, from the last machine of one phase to half of those of the next | Seconds |
|---|--:|
| Sliced, until pushed. The work is a few milliseconds, so this is the wait for the step's turn | 0.47 |
| Pushed, until linked. Six machines link for 48, each one step at a time, in several rounds of letters | 1.30 |
| Linked, until assembled | 0.21 |

At the target, the join settles 0.65 to 0.8 s of windows a second with a third of all CPUs idle. Windows wait 30 s for their turn, and the lag then holds collectors back, which is why slicing is 11 s late.
So the order of work is coordination first: overlap the linkers' steps, and spread linking over more machines. Cheaper events would not make this cluster keep up.

We had expected the slowest of 48 machines at each barrier to be the cost, and it is a tenth. Our first reading of the marks showed a tail of 9 s in slicing. Those were streams that had been moved to relieve a machine, and were sliced again after their windows had been pushed.
Such moves went on through the calm run: one stitcher fell from 105 streams to 55 in 90 s.
