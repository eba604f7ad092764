# A wait's kind needs a fact

## The problem

Where a futex's word said nothing, threads that woke one another in turn were taken to wait for a lock. So do the users of a pool, and a client's own threads. Each wrong guess got a further rule against it. A wait that timed out was a `sleep`, whatever it was for.

## Options

| Option | Result |
|---|---|
| Call every unproven wait `wait` | Right answers lose their kind: Python's, Ruby's and the databases' locks |
| More rules to tell pools from locks | We had five. Each needed a second waiter or an overlap, which a pool of one never shows |
| Keep the guess, and say "perhaps" | Built first. Wrong kinds stayed wrong, and 9 of 101 verdicts of the suite hedged, 7 of them right ones |
| Learn each caller's meaning, by the hash that the kernel side already takes | Not built. Under a condition variable that hash is little more than the stack's depth, and all of Python's waits have one caller in C |
| **Drop the guess, and record what tells** | No verdict of the 101 hedges, and none lost its grade |

## What tells

| Fact | Says | Without it |
|---|---|---|
| The word's value, and for musl's -1 the two words after it | A mutex or read-write lock | A semaphore of old musl was a lock |
| The JVM's or Go's own record | A lock, a pool or news | |
| The word lies in `_PyRuntime`, or is slept on in `PGSemaphoreLock` | A lock | The interpreter's lock is a `wait` |
| A lock of Python has two sleepers at once | It is no condition, since those give each sleeper a word | Unsampled waits are a `wait` |
| Both threads are sessions of a PostgreSQL or MySQL server, by their frames | A lock. A signal from a thread that reads a standby's stream is none | MariaDB's binary names no function of its row locks |
| With no frames, the wakes lead back to a worker that awaited its own client until it let go | A transaction's lock | The recorded `mariadb_row_lock` is a `wait` |
| A well-known function in the sleep's stack (`trace/event/awaited.cc`) | A lock, a condition or a sleep call | Ruby's locks, and waits that time out at a metadata lock |

Only some sleeps are sampled. One that was not takes the stack of the most alike among other requests' sleeps at that time. Puma's idle workers used the whole allowance, and 12 of about 380 waits at its mutex had a stack, so part of the allowance is now kept for callers that have not been sampled lately.

Labels leave out the middle of a library's frames, which hid `Condition.wait` and `rb_mutex_synchronize`. A frame that tells now stays.

What is left unproven is worded as what was seen: "sleeping until a timer ends their wait", and "at least in part held by". A Java monitor's owner that has replied since the wait began is not named at all.

## What it costs

A lock of the sleeper's own word in an unknown runtime, or in Java before 17 unless it is a monitor, is now a `wait` behind the same thread. So is a Ruby lock that an older collector recorded.

## Wrong guesses

- **That Python's `Queue.get` proves a pool.** Requests also await results that way. It stays a `wait`.
- **That `python_lock` had regressed.** On a busy machine each new thread waited 3.6 ms for a CPU, and the one thread that accepts fell behind. The verdict named that, rightly.
- **That a false lock is harmless if marked.** A Kafka producer's pauses were "held" by its own thread.
- **That the rule for three woken at once only told pools from locks.** Without it, 6 undoubted requests to Varnish had two fetches: the linker takes such a wake for one that passes work on. Counting every wake on a thread's own word left 3. That rule stays.

## A hang in a call

Workers that hung in a call were once "running on the CPU": a thread that had ended still counted as running. Then the queue behind them was put down to their polls' timers, since an open hop followed no holder. It now looks up whether each such poll ended with the call still out.

## A client's own thread that retries

A Kafka producer pauses after each error, while requests wait for its report. A helper's timed sleep that follows an error from a peer, read during the request, is now time lost to retries with that peer: 96% of the rise, where it was a lock in the producer.
