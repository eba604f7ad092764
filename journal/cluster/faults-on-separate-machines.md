# Faults on separate machines, with planned moves

## The question

[Planned moves](planned-moves.md) and repairs in spare time gain on one machine. But there a stitcher has 6 streams under a quota, copies cost next to nothing, and nothing steals its cores.
600 hosts take 22 cores to simulate and 30 to stitch, so only separate machines can say:

1. With 40 streams on each stitcher and a network that takes two fifths of its CPU, do hosts still [stay late](linking-on-separate-machines.md#what-is-left) after a power cut, a return, or a machine's slowing down?
2. At what load do answers stay under 3 s old, and become final within 60 s of each fault?

The smallest cluster for that has 15 stitchers, six machines that simulate hosts, and one for etcd and the users.

Run 1 showed a repair that never ended, returning hosts that were held back, and linkers with two partitions each. None of those had shown on one machine.
So run 2 asks whether their mends hold there, and what the loss of a zone does.

At 52% run 2 came close and missed. Run 3 asks whether 21 stitchers are enough, for the sizing rule.

Run 3 missed by 0.2 s. The last runs ask what the final code does at the target's own loads, and whether 24 stitchers hold.

## The answer

Hosts now stay late only on machines that are full. **At 38% busy the targets for age and finals hold over the run, and at 47% they just fail. 70% is missed,** so 5,000 hosts were not run, and `--shape real` was not run again.

Even at 38%, hosts that were cut off for 45 s take 11 s to be in the answers, where the target is 5. And the 32 s around the power cut, taken alone, are 3.1 s old at p99.

## Method

As [before](linking-on-separate-machines.md#method), with two changes. Each fleet had six or seven cores, and none fell over 0.2 s behind. And each fault had 60 s after it:

| Seconds | Fault |
|---|---|
| 45 to 65 | 20 users ask |
| About 75 to 100 | One stitcher is cut off and loses power, and then starts again |
| 160 to 200 | Another has half of its cores' time |
| 260 to 305 | 17 hosts of each fleet are cut off. The load ends at 370 |

Run 2 had only the power cut and the cut-off, 43 s apart. Each row is one run, with its own machines and a later build than the one before, so the gains of single changes cannot be told apart.
The same load took 16 cores in runs 1 and 2, 20 in run 3 and 18 in run 5.

## Runs

| | Stitchers | Busy | Age at p99, s: calm | Users | Power | Half speed | Cut off | Back | Whole run | Final again: after power | After the hosts' return |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 15 | 52% | 1.9 | 2.5 | 4.2 | 2.7 | 2.7 | 4.7 | 4.2 | 80 s | 88 s behind at the end |
| 2 | 15 | 52% | 1.9 | | 3.2 | | 2.3 | 4.7 | 4.2 | 55 s | 20 s behind at the end |
| 3 | 21 | 47% | 2.1 | 2.0 | 2.8 | 3.0 | 2.6 | 3.9 | 3.2 | 17 s | 51 s |
| 4 | 11 | Over 85% | 4 to 7 at most | 10 at most | | | | | | | Ended after 80 s, with no audit |
| 5 | 24 | 38% | 1.8 | 1.8 | 3.1 | 2.0 | 2.3 | 2.2 | 2.2 | 5 s | 24 s |

Run 4 was meant to be 70% busy. It was full from its third second, and finals fell behind before any fault. So no run measured 70%.

| One zone of three is cut off | Stitchers | Busy | Age: calm p99; then median, p99, most | Finals |
|---|--:|--:|---|---|
| With run 2's build | 15 | 50% | 1.8; 3.6, 7.0, 7.2 s | 47 s behind, growing. The survivors were 90% busy |
| With run 5's | 24 | 37% | 2.1; 1.8, 4.0, 4.7 s | Back after 9 s |

Every run but the fourth audited all its events, 66 billion in the long ones, and listed all its requests. No final window changed, and every verdict from 10 s into the incident named a lock.

## What each run showed

| Run | Seen | Mend |
|--:|---|---|
| 1 | All hosts were fresh 2.5 s after the power cut, but the repair of that hole ran for 80 s | [Its residue could not agree](../join/repairs-on-a-busy-cluster.md). Run 2 showed a second reason |
| 1 | Returning hosts stood at 19 s behind, and took 27 s in all | [They were paced like replays](planned-moves.md#why-hosts-stayed-late). 12 s in run 2 |
| 1 | Six linkers had 18 partitions on 15 nodes, and the extra ones fell to linkers | Their number now divides the nodes |
| 2 | Returning hosts filled the machines to 88%, and answers got 3.7 s old | The pace starts at 30% busy. 69% and 2.5 s in run 3, on more machines |
| 2 | A machine that was only busy was relieved in the middle of the repair, and answers got 5.4 s old | It must have lost a third of its cores |
| 3 | A slow machine stayed a linker, 70 to 90% busy with half the streams | Such a linker is replaced. That has only a unit test, and we did not see it happen in run 5 |

## What is left

1. A repair still joins whole windows, and at 1.5 times real time takes the machines from 52 to 83%. Its network traffic yields to nothing, so it also slows the fresh steps. That sets the load.
2. A death stops the join for the second that it takes to notice, and then for a step of two windows.
3. A returning host's backlog must be sliced in order. To be in the answers within 5 s, it would need a second slicer that starts at the present.
