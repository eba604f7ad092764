# Waits that passed for sleeps

## The problem

Four misses of [the third outside round](../lab/outside-round-three.md) were true and useless: "sleeping in pselect6", "sleeping in clock_nanosleep", "waiting to be resumed" and "waiting for a peer".
Each round had found new kinds, so mending those four would not do. 57 more incidents were written after common public reports, mostly on the JVM, Python and Node.js, and recorded once. They were read, not graded blind. About two in five were as vague or misleading, in the kinds below.

## What decides each

| It said | The fact | It says |
|---|---|---|
| A master sleeps | A forked process's first `accept`, and the last reply of the worker that ended before it | Requests queue for workers that are starting up, in which module, and how often |
| Sleeping, in SQLite | A refused file lock, a sleep, and another try. The holder took an overlapping range | A lock, with its holder and function |
| Waiting to be resumed | The loop's polls were all set to end by the timer that resumed the request. That was known, but dropped after 128 spans | The server's own timer: 29% became 97% |
| A holder waits for a peer | The holder's own hops, and the lead to its client | The statement that it serves, or the session that keeps the lock and its last statement |
| A lock's holder waits for a thread | The owners form a circle | A deadlock |
| A hang with no function | The sample of a sleep that goes on, now kept with open waits | The function |
| "No known cause", in an overload | The server has unread requests | What those waited for that came through: 95% unknown became none |
| The network, since a peer does not read | The caller plainly computes more | Its function: `deflate` went from 19% to 97% |
| Errors begin in a tier | A system call failed with `EMFILE`, `ENFILE` or `ENOSPC` | That shortage |
| A wait that nothing ends | The process is refused by a server that it used, and the hop lacks its usual call | That server |
| The same, or a time-out | No request comes through a usual call any more | That callee, and its latency if it still answers |
| More calls, in a pool's backlog | Other endpoints lack as many | The pool: those calls were linked to the wrong requests |
| Workers sleep in `ppoll` | No request spends that time | A full pool whose workers idle on kept connections |

`glossary.cc` turns a few well-known frames into words, such as the GIL, a full collection and a heap inspection. It moves no share. It only suggests a full heap, since nothing reads the heap's size.

## Wrong guesses

- **That sixteen owners in a row are a circle.** A busy monitor's stale owners form chains as long, and a slow `fsync` was called a deadlock. It now looks for a thread that comes twice.
- **That a deadlocked thread sleeps on.** HotSpot wakes one waiter of a monitor every second.
- **That calls which cease have leaked.** They also cease when Redis is down behind a client's offline queue, and when requests give up on a slow callee. Both were told as leaks for one commit, which is how the two rows above came about.
- **That restarts could be counted as launches.** A server that always recycles workers would then be "started anew" in every verdict. They are counted from a sample of graphs, against the baseline's.

## Not done

- **The traced job behind a client's address** is named only where a wait leads to its write. A statement that merely computes, as `create index` does, has just the address. The join knows that some traced process used the connection, but only by a hash, and requests do not keep it.
- **A call that nobody awaits** has no new fact: see [its entry](../bugs/slicer/unawaited-call-is-blamed.md).
- **A pool of one** is no longer a lock in Python, whose real locks are shared words. Ruby's and Rust's locks sleep on a word of their own, as their pools do.

Tests: `hidden_waits_test.cc`, `stalls_test.cc`, `glossary_test.cc`, `verdicts/workers_keep_restarting` and `verdicts/session_keeps_a_lock`.
