# Kinds and holders are proven or inferred

## The problem

Links said how sure they were, but a wait's kind and holder did not. So each wrong guess got a further rule against it. A pool with one connection was a `lock`, a wait that timed out was a `sleep`, and the verdict stated both as facts.

## Options

| Option | Result |
|---|---|
| Call every unproven wait `wait` | Right answers lose their kind. Most of Python's sleeps and all of PostgreSQL's locks would go |
| More rules to tell pools from locks | We had three. Each needed a second waiter or an overlap, which a pool of one never shows |
| **Keep the kind, and record what it rests on** | Answers stay as specific, and a doubtful one says so |

## How it works

A rule that names a kind or holder also notes its `Basis`. The table in `sched/basis.h` turns that into the evidence of each. Summaries keep it with the owner, so proven and inferred time never merge. The verdict then says "perhaps", and what was seen.

A stack can supply the proof that the system call lacks: `Thread.sleep` is a sleep, and `LockAcquire` is a lock. That is decided when the answer is written, since only there do stacks and waits meet.

The three rules for pools in `sched/convoy.cc` are deleted, with their tests.

## Results

All 60 recorded incidents of the suite kept their grades, and 10 of their verdicts say "perhaps".

| Case | Before | Now |
|---|---|---|
| A pool with one connection, or musl's semaphore | A lock | Perhaps a lock |
| The last reader before a writer, or an owner from before a hang | The holder | Perhaps the holder |
| A call that an event loop never awaits | The cause | Perhaps the cause. It is still the wrong one |
| A sleep that cgroup v1's freezer ends | `throttled` | Inferred |
| A loop's full pool for a server that has never answered | A sleep | Perhaps a sleep |
| Workers that hang in a call | "Running on the CPU" | Waiting for that peer |

The last had two causes. A thread that had ended still counted as running. And a moment on a CPU, as for a signal, passed for what had kept an open hop. Requests that queue behind such a worker can still be put down to its poll's timer, as "perhaps".
