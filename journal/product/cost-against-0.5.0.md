# What 0.6.0 costs, against 0.5.0

**Problem.** This release was to carry 5,000 hosts on half the cores. But no work on speed may begin while a known bug gives a wrong answer, and some still do. So none was done, and nobody had measured what the new rules and the new join cost. This is the starting line for that work.

## The bars

| Against 0.5.0 | Bar | Measured |
|---|---|---|
| Stitcher CPU on the six calm real workloads, geometric mean | 1.3 times as fast | **0.90 times** |
| On five overloaded ones; on overloaded gRPC | 1.5; 2.5 times | **0.87; 0.95.** The benchmark has only two such workloads |
| A hop on 48 stitchers with 5,000 hosts, against three | At most 1.25 times the cost | **2.0** |
| A Go service's whole cost of tracing; other servers' | 25% less; no more | **3% more,** in one run; **5% more** for nginx, which is near the noise |
| 667,000 requests a second from 5,000 hosts, through faults | Under 3 s old, the lock named, and final within 60 s | **Up to 85 s old, and never final.** The lock was named from 29 s on |

No bar is met. [The manual](../../docs/performance.md) has the tables, and [the large runs](5000-hosts-and-the-new-join.md) say where the time goes at size.

## The stitchers

f8c478a6 and 1cf31ec2 replayed the same recordings, in turns on an idle machine. 0.5.0's collector made them, since it cannot read the new batches. Recordings of the same loads by the new collector cost 1.00 times as much as those.

A replay takes only 0.4 to 2 s, so fixed costs count and single cases are noisy: PostgreSQL's ratio was 1.53 in an earlier set of runs. In that set, at 42c2e827 with the old profiles, the calm cases cost 1.25 times 0.5.0's, the long simulated ones 1.09 and 1.13, and a calm live cluster 1.08. The two releases graded alike in every case.

On three live stitchers with the realistic mix, the computing threads had 75% of the CPU, the loop 17% and the disk 7%. No function but `slice::Apply`, with 8%, had over 2.5%. We did not look for the commits that added the cost.

## The compiler's profiles

Since 0.5.0's profiles, 16,000 lines had been added to or taken from libraries of 56,000. We guessed that this was most of the loss. It is about two fifths.
The same code was built with each profile. These are medians of three runs' ratios:

| Cost | nginx | PostgreSQL | Redis | HAProxy | gRPC | Chatty | nginx, overloaded | gRPC, overloaded | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New profiles against old | 0.98 | 0.95 | 0.90 | 0.90 | 0.89 | 0.88 | 0.95 | 0.98 | 0.93 |
| Old profiles against 0.5.0 | 1.27 | 1.09 | 1.09 | 1.31 | 1.27 | 1.19 | 1.38 | 1.07 | 1.20 |

Single cases are within the noise. The collector's new profile was not timed alone.

`make profile` needed no mending: the collector's sandbox lets a counting build write its counts. `make stored` now fails while a profile is stale:

| A profile is stale if | Why or why not |
|---|---|
| Any source has changed | A last mend of one line would need a counting build, a training and a rebuild |
| The compiler warns of changed functions | It says nothing of new ones, and a cached build says nothing at all |
| A new training differs from it | That costs as much as renewing it |
| **Over 1% of its libraries' lines have changed since its commit** (chosen) | It needs only git. It trusts that the profile was made from the code of its commit |

## What failed

- **The whole cost of tracing.** `lab.overhead.whole` first let builds take turns on one set of servers, and then gave each a copy of its own. At a load of 150 on 32 CPUs, both ways gave tracing a negative cost in some rounds, with errors of 50 µs and more on a cost of 20 to 100. On an idle machine the copies agree within 5 µs. The overloaded one also had the collector's process cost a third of 0.5.0's for Python, and 1.23 times for Go. Idle, those were 1.05 and 1.15.
- **The chatty service graded as 0% exact,** in both releases, with thousands of proven links wrong. The truth was at fault: it derived a call's parent from its number, which has room for 15 calls. The manual's earlier runs had checked only the audit and the verdict. With that mended, all 122 graphs of a new run were exact.
