# The linking join on separate machines

## The question

On one machine, "70% busy" is a CPU quota over a tenth of the load. A quota ignores priorities and stops a process for whole periods, loopback costs next to nothing, and one linker carries 54 hosts.
600 hosts need about 11 cores to simulate and 30 to stitch, which one machine of 32 does not have. So only separate machines can say:

1. Do answers stay under 2 s old, and 3 s in faults, on two-core stitchers that 600 hosts keep 70% busy? If not, at what load do they?
2. Does a cluster that is 55% busy survive the loss of one zone of three?
3. If both hold, do several linkers carry 5,000 hosts?

The smallest cluster for the first is about 14 stitchers, six machines that simulate hosts, and one for etcd and the users.

## The answer

No, to the first two, so the third was not run. **We found no load at which every target holds.** The lowest that we ran was 45% busy. Nothing was lost or counted twice in any run that was audited to its end, and no final window changed.

## Method

Stitchers had two cores of an AMD EPYC VM, `--memory 4G` and `--disk 20G`; the one that lost power had 7G. etcd had one member. Six fleets of 100 hosts made 180 M events and 80,000 requests a second, with a lock incident in one.
`lab.bench.churn` gives the age of the newest window with 60% of the usual requests. "Busy" is the mean of the machines' time that was not idle, before any fault.

From run 3 on, a load lasted 300 s:

| Seconds | Fault |
|---|---|
| 35 to 52 | 20 users ask |
| 59 to 86 | One stitcher is cut off and loses power, and then starts again |
| 120 to 160 | On another, a real-time program takes 2 ms in every 4 of both cores |
| 180 to 225 | 100 hosts are cut off |

So faults follow each other sooner than the 60 s that recovery may take, and each inherits what the last left.

The machines are noisy. Their network is tunnelled, and the stitchers' own processes had only half to 60% of the busy time. Some lost 20 to 30% to their hypervisor. The same load kept 15 of them 46% busy in one cluster, and 59% in another.
A generator fell up to 1.0, 1.7, 1.4 and 3.2 s behind in runs 3, 7, 8 and 9, which makes 100 hosts late at once. Each row is one run, so small differences mean nothing.

## Runs

| | Change | Stitchers | Busy | Age at p99, s: calm | Users | Power | Half speed | Cut off | Back | Finals at the end |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | None. It began with 8 s of backlog | 15 | 50% | 12 | 11 | 11 | 8 | 12 | | 177 s, growing. Ended early |
| 2 | 6 linkers, no balancer, 52 s | 15 | 46% | 1.9 | | | | | | 1.5 s |
| | 15 linkers, no balancer | 15 | 52% | 2.0 | | | | | | 1.5 s |
| | 10 linkers; a generator was 0.9 s late | 15 | 49% | 2.5 | | | | | | 1.5 s |
| 3 | 10 linkers | 15 | 57% | 2.3 | 2.9 | 8.4 | 8.0 | 3.7 | 6.7 | 138 s, growing. Ended before the audit had caught up |
| 4 | Gentle moves; places for relief are handed on | 15 | 77%, and already repairing | 4.5 | 12 | 27 | 12 | | | 105 s after 150 s |
| 5 | The same, with backlogs held back less | 15 | 59% | 2.1 | 2.3 | 14 | 44 | | | 72 s after 150 s |
| 7 | Relief only for one that gets less CPU than most | 18 | 55% | 3.7 | 3.5 | 5.0 | 5.3 | 6.2 | 7.2 | 96 s |
| 8 | The same | 27 | 45% | 2.1 | 3.3 | 4.5 | 7.0 | 4.5 | 40 | 84 s |

Runs 1, 4 and 5 give the greatest age, not p99. Of runs 4 to 6 only the first 150 s were saved, so they have no audit.

| | One zone of three is cut off for good | Stitchers | Busy | Age, s | Finals at the end |
|--:|---|--:|--:|---|---|
| 6 | As run 4 | 15 | 75%, and already behind | No fresh answer in 90 s | 105 s after 150 s |
| 9 | As run 7 | 21 | 60%, with repairs for a late generator | 4.0 at the median, 9.2 at p99 | 105 s, growing |

Runs 7 to 9 each audited all 53,809,532,296 events and listed all 23,999,159 requests, with equal ledgers. Every verdict from 30 s on named the lock: 55, 54 and 48 of them. In runs 1, 3, 4 and 6 it was lost for as long as its host was late.

With 20 users, in runs 7 and 8, `show`, `why` and `--slowest 20` took 0.02 to 0.46 s at the median. With `--host`, the last two took 2.5 to 3.0 s, where the target is 1. A bare `why` took 1 to 5 s during long repairs.

Run 10 had the build and faults of run 7, and `--shape real`: 612 hosts in 36 fleets, with 212 M events and 918,000 requests a second, on 68 stitchers that were 57% busy. It had still not repaired its start when that was measured.
Answers were 2.9 s old at the median and 9.5 at p99, and finals 84 s behind at the end. A generator fell 4.4 s behind. All 63,621,440,797 events were audited and all 275,379,050 requests listed.
50 of 52 verdicts mentioned the lock, but for 45 s, while its host was late, that host's address came first. The last gave the lock 82%.

## What was mended

**One linker was too few.** It got 64 MB of records a window, which at 600 hosts is over a core and 70 MB/s beside its streams. A window took 2 s, so the join skipped ahead, and a cold start is three windows of work: it did that 10 times in 30 s.
The limit is now 16 MB. With six linkers, in ms after a window's end, at the median of 76 windows and on the last node:

| All hosts have passed it | Pushed | Linked | Supplied | Assembled | Stored | Done |
|--:|--:|--:|--:|--:|--:|--:|
| 871 | 894 | 975 | 1,013 | 1,052 | 1,081 | 1,149 |

We had feared the linkers' rounds. They take about 10 ms each, and 15 linkers were as quick as 6, for a tenth more CPU.

**The balancer did more harm than the fault.** In run 3 the returning stitcher got 22 of the heaviest streams at once, before it was ready. Streams that had not caught up were moved again, and each move copied all their unsealed windows. 25 to 66 hosts were late from then on.
Now a node takes about one heavy stream a second, and none while it starts. A stream that is catching up with a move stays. While finals lag, only a large imbalance is mended. A starved node swaps roles with its followers, and in run 7 went from 37 streams to 21 within 10 s.

**Each change of members made every stitcher read its whole log,** about 2 GB, to list its spent batches. Machines were 94% busy just after the return in run 3, and about 70% in run 7. The log now remembers its keys. The price is that this listing no longer notices a batch that has rotted since the process wrote it.

**Linkers were chosen by the emptiest disk,** which is the slowest machine's, since that has the fewest streams. Slow members now come last.

Those three, and the quicker takeovers and repairs that came in the same hour, were not measured apart.

## What failed

In run 3 the machine at half speed got no relief, because three that were merely full held all the places. We let a starved member take the place of one that was at ease ("Let a starved member take the place of one that is at ease").
That made a carousel, with a new era and often a new coordinator at each turn, and runs 4 to 6 were the worst of all. The true fault was the test for starvation, under 80% of the cores: beside a tunnel no process gets that much.
It is now less than the median member uses. In runs 7 and 8 only the machine at half speed was relieved.

## What is left

[Later runs](faults-on-separate-machines.md) followed these up.

1. **A few hosts that were moved stay late for 40 s.** In runs 7 and 8 that began when the restarted stitcher took streams back, and finals went from 10 s behind to 50. The spreading of followers was not yet paced then. It is now, which has not been run at this size.
   A move also stops acknowledgements until the new copy is level, and a takeover that falls behind becomes a backlog that yields.
2. **A repair gains little on real time** while a third of the CPU is idle, since each step waits for the busiest machine, which is 95% busy or more. The balancer sees only the process's CPU, and not what the hypervisor or the tunnel takes.
3. **One skip ahead can blind the answers.** In run 8 steps went on at 1.3 s each after one, but no window had 60% of its requests for 41 s, while 2 to 5 hosts were late. We infer that it had started with no roll, so that every root was `unknown`.
4. One owner that misses the 500 ms deadline ends an era, about every 40 s on these machines.
5. The residue is 24 MB, and is written twice with every step.
