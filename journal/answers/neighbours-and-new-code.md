# A busy machine stretches new code, and is not its cause

## The problem

Two of the three misleading answers in [the third outside round](../lab/outside-round-three.md) named a compiler that had been as busy in the calm. A timer's new job got 24% and the compiler 75%. A slower `select` got 11%, and came third.

A rule for this existed, and saw neither. It compared requests' *own* CPU time, but a timer's job is no request's, and shows only as a queue. And in the second case the tier that waited for a CPU was not the one that computed more: all hosts shared one machine.

## Options

| Option | Result |
|---|---|
| Give the code as much waiting as the baseline had for each moment of computing, queues included | Dropped on paper. The scheduler favours a thread that mostly sleeps, so the same neighbours stretch a long run further than a short one. The rest would still be theirs |
| Count time queued behind the CPU as computing more | Dropped on paper. A neighbour's backlog is such a queue too |
| Share by logarithms: time is computing times stretch, and each factor gets its part of the product's growth | Chosen. `saveSnapshot` went from 24% to 92%, a Lua script from 69% to 100%, debug logging from 48% to 75% |
| The same, only if the baseline was stretched by a tenth or more | Built, to satisfy a test in which a new `gzip` keeps its 10%. Debug logging fell back to 50%, with 41% for "various threads". Replaced: where a tier mostly evicts itself, a named neighbour keeps just what it took |

The logarithms apply only with plain evidence of more computing: three times the CPU time for the endpoints that have most of it, or samples that are mostly of functions that used to be rare. A backlog has the usual functions, so `xz` beside Puma is still named, with 86%.

For the other tier: if a process that serves requests had a quarter of the evictions, and its tier plainly computes more, that computing gets the wait. The `select` went from 11% to 89%.

## Threads that others wait for

A collector's threads or an executor's may wait for a CPU longer than they compute. One recording gave 67% to "various threads" and 33% to the collection. That wait now joins the pause or the new function, if the computing alone outlasts the baseline's p99.9.

Node.js collects on the thread that made the garbage. Its wait for a CPU meanwhile took 55% from `renderMetrics`, and now joins the function that rose.

A wrong guess: that a lock whose holder lacks a CPU should always join the wait for a CPU. It put a compiler ahead of the thread that kept the GIL, 55% to 43%. Such convoys now join the one computing holder first, which gives 63%.

## A tail that hides the rest

In one recording every request lost 376 ms to a slow peer, and a neighbour's burst gave the slowest 1 s more. The p99 was truly the neighbour's, and the peer went unmentioned. Where neighbours lead and the median has risen by a fifth as much, it is explained too, and a different cause is added to the sentence.

## The suite

Shares were also too small where one cause was told twice: a request's own sleep beside the lock that it held meanwhile, a disk beside the lock whose holders waited for it, and a CPU beside the idle workers behind it. Those are now joined.

110 incidents were recorded once, at load averages of 50 to 130, and both builds were asked:

| | Cause first | And its share within 10 points |
|---|--:|--:|
| 9f308f90 | 101 | 87 |
| Now | 104 | 93 |

None got worse. The figures count `sqlite_is_busy` as right both times: it wanted a sleep, and now wants the lock. Of the six that lack their cause, two are stalls in `accept` while a descriptor table grew, which the overloaded machine made long. They are real, and no edge says that the lock brought them about, so they stay.

Tests: `Neighbours.*`.
