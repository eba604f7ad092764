# Winning back locks that had become a `wait`

## The problem

[A wait's kind needs a fact](evidence-of-waits.md). That ended false locks, but some true ones lost their kind with them. Three small servers show it, each with a thread that keeps a lock for 60 ms at a time (`graphs/locks_of_libraries`). Of the waits for that thread, none was a `lock` in any of them. The suite's `puma_interpreter_lock` was a `wait` in some runs too.

## Why each was missed

| Lock | Why | The fact that is now used | Waits that are a `lock` |
|---|---|---|--:|
| Rust's `RwLock`, with no symbols | Only 2 and 3 counted as a lock's values in `FUTEX_WAIT_BITSET` | Its readers sleep on 0x7fffffff, or on 0xc000 and a count. A counter would take two billion signals to get there, and is known as one by then | 0 to 100% |
| Abseil's `Mutex` | The table had `absl::Mutex::Lock`, but every build has an inline namespace in between | The name without it. `LockWhen` and `Await` are conditions | 0 to 100% |
| Ruby's `Monitor` | `rb_mutex_lock` ends in a jump, so it is in no stack | The frame of `monitor.so`, which a condition's wait reaches only through other frames that tell | 0 to 93% |
| Ruby's interpreter lock | Only some of its waits show it, and a verdict gave all waits behind one thread the kind that most had | That vote dates from when `lock` was a guess. Behind a thread that computes, a twentieth that is proven now decides | `wait` to `lock` |
| A virtual thread's `ReentrantLock` | No system call | See [below](#virtual-threads) | |

Two more things kept stacks from being there at all.

- **Sleeps on a futex were sampled five times a second, and not thirty.** Forty of the allowance's thirty were kept for rare callers. Abseil's server had 7 samples of 60 waits, and now has 52.
- **A sample stood only for sleeps that overlapped it.** Now, if all that a process's requests were lately seen to sleep for are locks, so is a sleep with no sample. Every place at which threads sleep is sampled several times a second, so one sample of a pool or a future stops this.

## Virtual threads

A virtual thread parks with no system call. Its sleep was found by following its carrier's wakes back to the thread that keeps timers, and got 46 to 63% of a rise that was all sleep: a carrier that is woken for one request often goes on with another.

The collector already reads which virtual thread uses a socket. It now keeps the last one that read, and looks at it once more when the carrier next sleeps or turns to another. Its `parkBlocker` tells of a lock and its owner, and its `state` and `timeout` of a sleep and its length.

| | Before | After |
|---|---|---|
| `verdicts/virtual_sleep_is_a_limiter` | 55% "sleeping until a timer ends their wait", and 18% for a callee | 100% "sleeping" |
| `verdicts/virtual_hang_blames_a_pool` | "waiting for another thread" | "waiting on a lock, at least in part held by java" |

Only the first park after a read is seen, and the old rules explain the rest. Before JDK 24 there is no `timeout`, and the sleep ends at the request's next step. Only JDK 25 was run.

## Wrong guesses

- **That the unwinder could not pass `monitor.so`.** It can, but a process's maps are read again only every 3 s, and the first test was that short.

## Still a `wait`

Ruby's bare `Mutex#lock`, whose frames have no names in Debian's build. Writers of Rust's `RwLock`, who sleep on a counter. Any lock on a word of the sleeper's own in a program with no symbols, which has the events of a pool of one.
