# Fresh windows, then questions, then repair

**Problem.** Repairs and backlogs ran on threads with a niceness of 5, and questions on the disk's threads. Niceness only orders threads that want the same core. Under a container's quota a nice thread gets an idle core,
uses up the time of the whole process, and fresh work is throttled with it.

| Way | Verdict |
|---|---|
| More niceness, or `SCHED_IDLE` | The same under a quota. Beside other busy programs, a backlog would never shrink |
| One pool with three queues | A question that waits for the disk would hold a thread that fresh work needs |
| Read the quota | It may be set or changed after the start, and says nothing of a neighbour |
| **Start such a job only on a core that earlier ranks leave free** | Chosen. Fresh jobs never wait for it, and the nice threads stay, for a job that has started |

The cores are counted from the fresh jobs: halved when those get under 60% of their time, and one more when they get over 80%. With no core free, questions still get a quarter of one and the rest an eighth, so that neither starves.

Jobs are not interrupted, so one long question still takes its time from a quota. The rule has unit tests. Its gain under a real quota has not been measured by itself, for lack of a quiet machine.
