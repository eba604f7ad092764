# What a Java thread waits for

**The problem.** Each Java thread sleeps on a futex of its own. So a lock was known only by the pattern of its wakes: a hang had no holder, a pool or future could be called a lock, and a read-write lock a wait.

BPF now reads the fact as the thread leaves its CPU, and puts it in the wait's entry.

| Fact | Read from |
|---|---|
| A monitor's owner, up to JDK 23 | The monitor: a thread, or a place in a thread's stack |
| From JDK 24 | An id, which is sought in the list of threads |
| One who took it before it had a monitor | Each thread's stack of locks. This is the usual case in a hang |
| The owner of a `ReentrantLock` | The object that the thread parked on |
| Lock, pool or news | The name of that object's class |

A search ends at 2,048 threads, and its result is kept and checked the next time.

| Option | Why not |
|---|---|
| A table of classes from user space | A class that is loaded later needs another look. Its name is two more reads, and always there |
| Report the lock in place of the futex | The waker's call has only the futex, and the collector moves a `ReentrantLock` |
| Read the owner from user space, for long waits only | It comes too late for the event, and a short wait would have no kind |

None of those was built. The owner is the one at the wait's start, so a waiter that queued before a hang began can name an earlier one. With ZGC, a pointer of a bad colour gives no answer.

Two threads that only park and wake each other took 5.3 to 7.4 µs a wait with these reads, and 8.0 to 8.9 µs with `--kernel-only`, which has none: the fastest batch in each of three runs, on a busy machine. So the cost is below what that could show.

**Sleeps.** `Thread.sleep` and `System.gc()` are futex waits too, and shared 30 samples a second with every idle worker of every pool. A wait with no monitor and no parked-on object now uses the allowance of timers.
Locks and pools have one of their own, after a recording of Tomcat had 1,254 samples of idle threads and about 16 of the monitor that was the cause.
