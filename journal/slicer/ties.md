# Ties, and one place for doubts

**The problem.** A guess among rivals must never be `complete`, but nearly every inferred link has some rival. Doubting them all would mark most requests of Node.js and of pools, whose graphs are exact.

**The decision.** A call with no proof may have a *tie*: a chain of events from one request in which no other had a part (`link/ties.cc`). One function, `DoubtGuesses`, judges the rest.

| Tie | Holds |
|---|---|
| The request started the thread | For life, once such threads are known to end without other work |
| It woke the worker | For as many calls as a job usually has, unless another worker was fetching a job too |
| It gave the loop its only input since a sleep | Unless a timer was due |

A helper's call with no tie is doubted only while the process shows left-over work. A loop's call is doubted if it neither follows from its request nor leads to its reply. A request may lack a call if one with no tie began in its time, and its endpoint has lately had more.

**Result,** on three seeds of the plans, recorded at a load of 10 to 70:

| Runtime | Requests | Exact | Rightly complete | Wrongly complete |
|---|--:|--:|--:|--:|
| Python's threads | 23,884 | 22,777 to 23,776 | 22,292 to 23,171 | 36 to 4 |
| gevent | 29,543 | 26,199 to 28,400 | 25,912 to 23,416 | 2,863 to 16 |
| asyncio | 25,719 | 23,290 to 24,726 | 22,229 to 21,926 | 1,566 to 9 |
| Node.js | 23,765 | 18,765 to 19,073 | 12,871 to 12,345 | 917 to 25 |
| Go | 38,658 | 36,943 to 38,617 | 36,675 to 38,309 | 618 to 0 |
| Java | 23,802 | 20,806 to 23,108 | 19,189 to 21,245 | 116 to 3 |
| Virtual threads | 26,453 | 23,449 to 24,583 | 21,521 to 18,518 | 1,762 to 20 |

**Cost.** Some runs that were nearly exact now have many doubts. The worst is a job queue of virtual threads, whose complete share fell from 96% to 12%: nothing tells whose job a worker has. Tasks that call after a sleep cost up to 45 points.

| Tried | Result |
|---|---|
| One sign of left-over work counts for 5 s | Stolen jobs are such signs. `python_fan_out` had no complete request left |
| One foreign cue shows that spawned tasks are a pool's | Timers look the same now and then, and nearly all requests were doubted |
| Eight cues for a loop | One poll brings more: 29 wrong in 1,973 |
| Tell tasks apart by address | CPython gives the next task the same one, and greenlets have no number. Not built |
