# Answers take turns

**State.** [The patch](answers-take-turns.patch) builds and runs, and showed no gain. It is not in.

An answer is merged on the thread that asks, outside [the scheduler](../cluster/one-scheduler.md). Under twenty users those threads took 14% or more of the stitchers' CPU, at the same priority as fresh work. The patch makes such a thread wait for a question's job after each wait for the cluster, serves the answer that has had the least first, and charges a rank for the time in which its job did not pause.

Six stitchers of about 0.19 cores were 70% busy with 48 hosts. Twenty users asked `why` and for the slowest requests, each with and without `--host`, for 30 s. The machine's load was 50 to 80 on 32 cores.

| | Answers at p99, s | Questions answered |
|---|--:|--:|
| 0.5.0 | 10.0, 9.4 | 190, 189 |
| The scheduler, with reads that never pause | 8.2 | 30, and 5 failed |
| With `GiveWay` in reads, as it is now | 4.8, 8.0 | 190, 190 |
| With turns | 7.2, 8.0 | 141, 74 |
| And the least served first | 8.5, 7.4 | 104; 30, and 4 failed |

The target is 3 s. Final results fell behind too, so fresh work did lose CPU, and not only the question that measures the age. The loop took a quarter of all CPU, and what it does for questions has no rank. Profile that next, on a quiet machine and with whole cores.

## On the finished scheduler

Nine stitchers that were 70% busy had 600 hosts, on a machine with no other work. Both builds ran side by side, three times.

| Answers at p99, s | With no users | With twenty | The slowest kind of question, s |
|---|--:|--:|--:|
| Without the patch | 3.3, 3.2, 3.1 | 3.7, 4.3, 4.0 | 0.7, 0.9, 0.8 |
| With it | 3.3, 3.1, 3.1 | 3.6, 4.5, 6.1 | 0.9, 1.4, 1.7 |

So it still gains nothing. The limit of 2 s is missed with no users, just after the quotas are set. `questions_starve_the_join` misses it so too: 3.4 s twice with nobody asking, against 3.5 and 4.0. The users add about 6 points of CPU on the asking threads and 3 on the loop.
