# A kernel worker was named for the time of traced threads

**Found by** a check of our assumptions about the scheduler. A script with two spinning neighbours showed how much it matters.

**How it showed.** Of a wait of 740 ms for a CPU, 305 went to a `kworker` that had run for microseconds.

**Cause.** The CPU is followed back from thread to thread. An untraced one has no history, and got all that was left. The switch after it says when the last traced thread left, but only the waiter's own switch was read so.

**Fix.** The switch of each thread on the way is. That wait now goes to the two neighbours, with 368 and 366 ms.

**Cost.** None.

**Two untraced neighbours** still had one blamed for both. A switch for each would be an event for every task on the machine, and leaving the others' time with no holder would make the answer vague for eight workers of one name.
So each CPU also sums the time of two, and a thread that gets its own CPU back is told of them as if each had had one turn. That uses the fields for the last traced thread, which were idle in this case, so neither the format nor the slicer changed.

**Tests.** `Holders.AnUntracedTaskIsBlamedOnlyForItsTurnIfATracedThreadCameNext`; `graphs/two_neighbours`. More neighbours needed [a new event](../../slicer/neighbours-and-quotas.md).
