# What changed in a backlog

**Problem.** While a queue is stuck no job begins, so the waits of jobs say nothing. And any backlog has more arrivals than starts, whatever its cause.

**Decision.** A step's delay is the greater of its jobs' median wait and the age of the oldest sampled put that has not begun. The cause is sought among three rates, each against the calm before: puts, workers, and the time that a job takes. A change is named only if its factor's cube reaches the greatest factor.

The first version compared means, and named false changes in three of four plays.

| False clause | Reason | Mend |
|---|---|---|
| "no worker is left", in a flood | The recording ended, and with it the workers | Workers are counted by their median over time |
| "more are made: 10 a second, up from 5.9" | The traffic had begun within the baseline | Its later half counts, if that is busier |
| "up from 17", where the rate was 10 | A flood begins before any job waits | The baseline's last 2 s are left out |

The four plays were used for these mends, so they are no blind test. Superset's `queue_backlog` was run once, afterwards, with no alarm in its two calm minutes:

> jobs wait up to 34 s in queue celery for celery, up from 3.46 ms, and 32 still wait; 2 jobs have run for up to 35.4 s and have not ended, held by warehouse threads on warehouse-1 waiting to be resumed (in epoll_wait), for select #d05f9359517a292c

## Gitea

Gitea polls Redis with pauses of up to 2 s, so a few messages wait that long in any calm. That made 6 backlogs in one run. A wait under 10 s now counts only if a worker is busy and 10 messages came. One backlog of 29 s is left, and was not checked against the truth.

It also writes commit ids from its messages to `git`, which passed for a hand-over, and one queue had 808 jobs for 208 messages. Now neither a goroutine nor a program that has only just begun takes part in a hand-over by pipe, and it has 206.
