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
