# What 0.6.0 costs, against 0.5.0

**Problem.** This release was to carry 5,000 hosts on half the cores. But no work on speed may begin while a known bug gives a wrong answer, and some still do. So none was done, and nobody had measured what the new rules and the new join cost. This is the starting line for that work.

## The bars

| Against 0.5.0 | Bar | Measured |
|---|---|---|
| Stitcher CPU on the six calm real workloads, geometric mean | 1.3 times as fast | **0.80 times** |
| On five overloaded ones; on overloaded gRPC | 1.5; 2.5 times | **0.81; 0.83.** The benchmark has only two such workloads |
| A hop on 48 stitchers with 5,000 hosts, against three | At most 1.25 times the cost | **2.0** |
| A Go service's whole cost of tracing; other servers' | 25% less; no more | Not measured. The collector's process alone takes **23% more** for Go, 4 to 17% more for three others, and 35 to 66% less for Python |
| 667,000 requests a second from 5,000 hosts, through faults | Under 3 s old, the lock named, and final within 60 s | **Up to 85 s old, and never final.** The lock was named from 29 s on |

No bar is met. [The manual](../../docs/performance.md) has the tables, and [the large runs](5000-hosts-and-the-new-join.md) say where the time goes at size.

## The stitchers

42c2e827 and 1cf31ec2 replayed the same recordings. 0.5.0's collector made them, since it cannot read the new batches. So the new events of waits for a CPU, queues and messages are not in them, and **their cost is still to be added.**

The two releases graded alike in every case. A replay takes only 0.4 to 2 s, so fixed costs count: PostgreSQL's 1.53 is 0.18 s of CPU in all. The long simulated cases cost 9 and 13% more, and a calm live cluster 8%.

On three live stitchers with the realistic mix, the computing threads had 75% of the CPU, the loop 17% and the disk 7%. No function but `slice::Apply`, with 8%, had over 2.5%. We did not look for the commits that added the cost.

## The compiler's profiles

That build had 0.5.0's profiles, and 16,000 lines had since been added to or taken from libraries of 56,000. We guessed that this was most of the loss. It is about a quarter.
The same code with new profiles ran beside it on an overloaded machine, once or twice for each case:

| Cost | nginx | PostgreSQL | Redis | HAProxy | gRPC | Chatty | nginx, overloaded | gRPC, overloaded | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New profiles against old | 0.96 | 0.91 | 0.89 | 0.84 | 1.01 | 1.18 | 0.94 | 0.91 | 0.95 |
| Old profiles against 0.5.0, in the same runs | 1.25 | 0.98 | 1.30 | 1.37 | 1.09 | 1.06 | 1.31 | 1.26 | 1.20 |

Single cases are within the noise. The collector's new profile was not timed.

`make profile` needed no mending: the collector's sandbox lets a counting build write its counts. `make stored` now fails while a profile is stale:

| A profile is stale if | Why or why not |
|---|---|
| Any source has changed | A last mend of one line would need a counting build, a training and a rebuild |
| The compiler warns of changed functions | It says nothing of new ones, and a cached build says nothing at all |
| A new training differs from it | That costs as much as renewing it |
| **Over 1% of its libraries' lines have changed since its commit** (chosen) | It needs only git. It trusts that the profile was made from the code of its commit |

## What failed

- **The whole cost of tracing.** `lab.overhead.whole` first let builds take turns on one set of servers, and then gave each a copy of its own. At a load of 150 on 32 CPUs, both ways gave tracing a negative cost in some rounds, with errors of 50 µs and more on a cost of 20 to 100. It needs an idle machine.
- **The chatty service graded as 0% exact,** in both releases, with thousands of proven links wrong. The truth was at fault: it derived a call's parent from its number, which has room for 15 calls. The manual's earlier runs had checked only the audit and the verdict. With that mended, all 122 graphs of a new run were exact.
