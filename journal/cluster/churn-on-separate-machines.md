# Churn at 600 hosts, on separate machines

## The test

The first release did not recover when 76 of 608 hosts were cut off for 30 s. The new test is harder: 600 simulated hosts at 180 M events/s with a lock incident, a power cut at 90 s,
102 hosts cut off from 140 to 185 s, and a collector that dies each minute. The cut hosts are spread over all tiers inside each fleet, so callees arrive without their callers. Cutting off a
whole generator machine would have been easier, since its requests are all late together.

## Runs

| Commit | Two-core stitchers | Busy when calm | Answers, p99 | Finals at the end | Backlog | What it showed |
|---|--:|--:|--:|--:|--:|---|
| 453084c | 13 | 100% | Not valid | | | A generator of 150 hosts could not keep up, and `--disk 7G` was "full" at 2.75 GiB after 35 s of lag |
| 9cebd44 | 20 | 52% | 4.9 s | 132 s, growing | 80 s | No phantoms. One dead host alone took the machines from 52 to 66% |
| 2f092e8 | 16 | 70% | 7.4 s | 171 s, growing by 0.8 s a second | 100 s | The final join now gave way so much that it never gained, on machines that were a quarter idle |
| 119d46c | 16 | 80% | 8.1 s | 164 s, growing | Not drained | Overloaded before any fault. The day's features had made each event dearer |
| 6ae3246 | 21 | 52% | 2.6 s | 128 s, level | 83 s | Answers hold. Finals do not come back to the limit |

Between runs, logs learnt to borrow disk from old graphs, the backlog got a bounded share, and steps began to overlap ([late hosts](../join/late-hosts.md)). The runs differ in
machines and sizes, so they do not say what each change gained alone.

## What we guessed wrong

We took a death a minute for the mild part of the test. With a limit of 90 s it is the hard part: the seal always waits for someone, then jumps 60 s at once. So the cluster is never in the cheap
state in which a window is joined once and sealed, and every window is first provisional. Sealing still copies each kept graph and joins the rest again, which is not yet bookkeeping.
The next step is to seal a kept window without touching its graphs.

The target asks for machines that are 70% busy. It is met for answers only at about 50%, and the sizing rule now says so.

## After sealing became bookkeeping

| Commit | Load | Two-core stitchers | Busy when calm | Answers, p50 and p99 | Finals, at worst | Backlog | What it showed |
|---|---|--:|--:|---|--:|--:|---|
| 32e50c1 | 600 hosts | 16 | 60% | 3.7, 7.3 s | 155 s, growing | 110 s | Repair and backlog each held the other back ([sealing](../join/sealing-as-it-stands.md)) |
| cd6c1eb | 600 hosts | 16 | 55% | 3.3, 6.8 s | 127 s, growing | About 100 s | Machines at 85% from the hosts' return to the end |
| d8eb0ef | 600 hosts | 21 | 47%, one at 85% | 2.2, 6.1 s | 89 s | 82 s | Finals recover. The one slow machine was last in most phases of most joins |
| d8eb0ef | 216 of the real mix | 21 | 43%, the same one at 75% | 2.0, 5.6 s | 89 s or so | About 65 s | The lock got only 45%. Up to 19 hosts fell behind late in the run, and the verdict turned vague |

So finals are mended where there is room, and answers are not: the 2.6 s of 6ae3246 was not repeated. We cannot say how much of that is the slow machine and how much is that answers now wait for the lookahead.
Every join has seven barriers and gives each partition an equal share, so it goes at the pace of the slowest machine. Placement moves streams off such a machine and leaves its partition.

In the second and third runs the host with the lock was among those cut off. `why` then named its address as "waiting, with no known cause" until the repair had passed those windows.

`catch_up`, in which four stitchers have a quota that the load fills to 70%, still fails on a quiet machine at cd6c1eb: answers reached 9.9 s after the hosts' return, and all was fresh 80 s after it.
With one of five killed they reached 14.7 s, and finals had not recovered in 90 s. Niced threads give way for a CPU, but they spend a quota like any other.

Next: weigh partitions by their machines' speed, and make a repair cost by its late data alone.

## 128 stitchers

Ten fleets of 1,000 hosts at 1,000 events/s went to 128 stitchers of one core, at c7bcc7f. The simulation of that size passes, with a model of the join, and one node with its share of the hosts had cost 14% of a core.

| Seconds into the load | A stitcher's CPU, median | What happened |
|--:|--:|---|
| Before | 0.9%, and 4.2% at most | All 128 live |
| 10 to 30 | 15 to 16% | As predicted. But no window became final |
| From 35 | 17 to 34%, on machines that were 87% busy | Each stitcher took others for down and back: 180,000 such lines in two minutes |
| 105; 130 | | 124 live, then 83, after one power cut. 9,000 hosts were slowed, and `status` said so |

Two thirds of a machine's CPU was outside the stitcher, presumably in its tunnel, which charges for each packet. A fleet this light sends 100,000 tiny batches a second, each copied to a peer, and the join's messages grow with the square of its partitions.
We did not separate those two, and the run was ended without an audit. The simulation charges for bytes and work, and it should charge for packets. Light hosts should send fewer batches, and a peer that is slow should not be taken for down by all at once.

## Five small stitchers, checked from outside

`lab.witness.client` sent 7.8 M events/s of the real mix to five one-core stitchers in cgroups of 1 GB, with two power cuts. They were 43 to 64% busy at first, and full once the incident began and one had lost power.
No event was lost or counted twice, 90,208 requests equalled `--input`, no window showed more than was made, and nothing was killed. But answers were 72 s old at p99, finals lagged 207 s, the backlog took 260 s, and 40 of 75 verdicts did not put the lock first.
All was final again after the load ended. An incident makes each request dearer, so a cluster that is 70% busy when calm has no room at the very time that it is needed.
