# A small pool is called a lock, and a read-write lock a wait (open)

**Found by** a check of our assumptions about futexes.

**Cause.** Java's locks and pools both park each thread on a word of its own, so only the order of wakes tells them apart.

| Case | Why no rule was found |
|---|---|
| A pool whose connections return one by one | Each waiter wakes the next, as behind a lock |
| A read-write lock | Its readers are let in together, as a pool's waiters are. Calling that a lock would rename every drained pool |
| A semaphore of musl up to 1.2.3 | It sleeps on -1, as musl's read-write lock does |

The holder and the time are right in each. The waiting function would tell, but the slicer decides nothing from names. Nothing was built.

**Tests.** `Kinds.*`, expected to fail.

**musl, later.** Its semaphore and its read-write lock both keep their scope in their third word. The semaphore keeps the futex call's own flag there, and the lock the opposite. So the collector reads that word for a private wait on -1,
and reports a semaphore's as later versions sleep, on the top bit alone. One that is shared between processes stays a lock. The pool stays too: with one place in use it is a lock in all but name.
