# With a thread for each connection, Java's waits for a monitor were no lock

**Found by** the outside check of the collector.

**How it showed.** 39 of 150 waits were a lock with its holder.

**Cause.** HotSpot gives an ended thread's futex to a new one. A word on which two threads had slept was taken for a shared condition variable from then on.

**Fix.** A word is not shared if its runtime tells what the sleeper awaits, and does not become so because of a thread that has ended.

**Tests.** `Kinds.AMonitorIsALockThoughItsWaitersWordWasOnceAnothers`.
