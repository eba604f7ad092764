# Who held the lock, and who had the CPU

## The problem

The last waker is rarely the culprit, and one wait on a hot lock spans many holders. Naming them must not cost the square of the waiters.

## Timelines, read late

Each thread keeps a timeline of its states, and each contended lock one of its holders, with what each was doing. A wait is only a span in
its thread's timeline until its hop closes. So locks off the request path cost a few appends for each release, and are never read.

Prefix sums for each holder were set aside: in a convoy nearly every release is by another thread, so the answer is as long as the walk.
The cost is bounded instead. A wait is followed through 2,048 spans, and further back only holds of 500 µs or more are named, from a second
timeline. A queue wait of many spans is sampled at 128 instants, since its holder is one thread and only `doing` is in question.

## The hot lock

`python3 -m lab.suite DIR --only hot_lock`: 32 workers, holds of 4 µs, and a rare one of 40 ms. The share of held time that went to
its true holder:

| Version | Share |
|---|---|
| Only the sleeps count as waiting | 90.4% |
| The whole futex call counts, slept or not; a bug in shortening old history dropped holders | 81.4% |
| That bug mended, more history kept, 256 holders a hop and not 64 | 95.1% |
| A woken waiter's wait for a CPU counts as the lock's up to 1 ms, not 200 µs | 99.0%; 98.3% and 97.5% on two other seeds |

The last step is a choice of definition as much as a gain. The truth calls all of a `lock()` call a wait, even while the waiter is runnable and
the machine is short of CPUs. Counting all of it would blame a lock for a noisy neighbour, so it stops at 1 ms, below a time slice.

## Wrong guesses

- **Old history** was first shortened by letting the three heaviest owners of a stretch stand for all of it. That names threads for time that
  was not theirs. The rest now names nobody.
- **Condition variables** first followed the chain of wakers. For Python's interpreter lock the chain ended at a thread that had been
  in `recvfrom`, and 19% of the rise went to it. Shared ones now have a timeline of releases like a mutex, with their two words folded into one.
- **The chain of wakers** stopped at a Java thread in `Thread.sleep`, which is a timed wait on its own word and looked like one more waiter. A
  sleep that nobody ended is not part of the queue.
- **The CPU's holder** was first the thread that ran just before. After a neighbour's 60 ms that was a sibling's 20 µs. Each running span now
  records whom it followed, and the walk goes back along that CPU.
- **An untraced neighbour** has no timeline, so a kernel worker that runs just after it gets its time, on two of three later seeds. Refusing to name
  a thread that had only been seen to run briefly was tried: the neighbour also runs briefly between its bursts, so the two good runs lost their
  name too and neither bad one gained it. It was dropped. The collector now holds a majority vote by time on each CPU
  and names its leader (d1d913c). At a load average of 66 the neighbour was named in 8 of 9 runs, one of them with a share of only 77%; the ninth
  found no rise over a noisy baseline. At 13, six new seeds were all right.
- **A fast sync** sleeps for under half of the call (21 of 44 ms in one hold; the rest was CPU and wake-ups), so no activity stood out and the
  verdict lost its "in fdatasync". A holder inside a sync now counts as on disk throughout: 36 of the 44 ms.
- **A long hold** was read through 256 of its holder's spans. One that alternates writes and syncs has more, and its `doing` came out unknown.
- **PostgreSQL's** wait is a poll that a signal ends, but a timer often interrupts it first. That earlier part was `network`, for 9 of 73 waiters.

## A Python lock called a `wait`, and a blocked loop's missing 11%

A semaphore became a lock after eight hand-overs, less two for each wake by another thread. The first wake after each long hold is by another thread, so with two or three waiters a hold it never got there:
three of four runs at 30 requests/s said `wait`. A sleeper that came after the last wake now tests nothing, and two hand-overs with no exception are enough: four of four say `lock`. One was not: an ordinary condition variable does that.
On six further seeds the first holds, before it was learnt, still took 10 to 12% as a second cause in three. So `why` counts a `wait` as a `lock` if its address is one elsewhere in the rise.

We had put a blocked Node.js loop's share of 89% down to the burst of calls after it. In the one run of ten that showed it, the loop had opened new connections and then been held up for 20 ms before
it wrote to them, and a call began at `connect`, so that was `network` on Redis's side. Other requests had 52 ms of `wait` in one of V8's idle threads, which the loop had happened to wake. With both mended,
nine runs gave 95 to 100%, against 89 to 100%.

## A pool called a lock

An exhausted connection pool forms a convoy too, and came out as `lock` in all 20 runs of seeds 120 to 129. We had believed the same of a collection pause, but
that was `wait` in nine runs of ten. In the tenth, `why` saw only a queue behind waiting threads and named no collector.

What differs is how many a holder lets through at once. We counted the long sleepers that it woke itself after each hold, on three seeds:

| Held | Woken at once | Holds |
|---|---|---|
| Python's pool of 4 | 4, once 5 | 36 |
| Java's pool of 8 | 1 | 33 |
| `ReentrantLock` | 1 | 32 |
| Java monitor | 1 | 32 |

So three woken by one thread, before any has passed its turn on, now make a `wait`, and so does the convoy that follows. Python's pool is a `wait` in ten runs of ten, with
92 to 99% of the rise, and none of the 28 runs of Java's and Python's locks changed. The first version did not check that the same thread had woken all three *last*.
Wakes from different convoys added up, and `ReentrantLock` became a `wait` in ten runs of ten. So did Java's pool, which looked like success.

Java's pool lets its waiters through one by one, by its inner `ReentrantLock`, so that rule missed it. What differs is the shape of the convoy. A lock's is one chain. A pool's chain
dies when the connections run out, and goes on from a thread that has already passed its turn and has now finished a call. On six seeds, such a fork was in
2 to 6 of the pool's 11 or so holds a run, and in 1 of over 1,000 convoys in the runs of Java's two locks, during a warm-up.

| Rule | The pool's runs |
|---|---|
| Three threads whose calls overlap each wake a sleeper | `lock` first in 6 of 6; 19 to 36% `wait` |
| Or two forks in a convoy | The same; 19 to 47% |
| One fork, remembered for the thread that began the convoy, and `why` unites the two kinds | `wait` first in 6 of 6 |

We had expected a fork in every hold. But if connections come back faster than the waiters wake one another, the chain never dies, and the wakes are just those of a lock in front of a pool. Hence the
memory. On twelve new seeds, at a load of 40 to 80, `wait` came first in ten. In one the first fork came too late, and in one `why` chose a range that began before the incident, as it did before.
That a thread makes a call before it wakes the next is no evidence by itself: so does the holder of a lock that is held across a query.

## A pause that no request saw

`why` found a collector's pause through the few requests that were in hand when it began. With none in hand, it saw a queue behind idle workers: one run in six at 100 requests/s. But the thread that hands out
requests is stopped in every pause. So a queue behind a sleeping worker now follows the wakers to that thread, and if a background thread had stopped it, names that one. All six are right.
The first version took any thread that writes no reply for the dispatcher. That made the VM's own thread one, and named its helpers. A dispatcher must poll.

## Throttling's missing share

`cgroup_throttling` missed its share in two of six runs on a busy machine. The events showed real preemption by other work: the scenario's new cgroup had the default weight, and niceness counts only within a group.
With a weight to match, 22 of 22 runs were right. An earlier miss, which gave 16% to a ledger's disk, did not come again, and its recording was not kept.

## Who had the CPU, again

Six `gzip` processes beside Redis were named by nobody. We had thought that they shared the blame too evenly. A recording showed a plainer fault: a switch is two events, and when they fell in different ticks the last owner seemed to be off
the CPU already, which ended the walk. It now looks back over 100 µs.

An untraced task has no history, so one that ran for 200 µs after 9 ms of a traced thread got the whole wait. The switch now carries the last traced thread and how long ago it left, and the wait is cut there. The vote among untraced tasks
starts anew with each such stretch. Neighbours with equal turns leave it with no lead, so a turn under 250 µs and an eighth of the leader's no longer wins it. That last rule has no test of its own.

## A poll that is not the loop's

Node.js's `execSync` waits in a second poll. It was followed to the child only until the loop had been seen with two requests at once, after which any poll of its counted as idle. The poll's descriptor is not recorded. But the loop's own poll
would have ended when a request arrived. So a poll that another process ends, with input unread for 2 ms, is a wait for that process. Whether the waker is a child was not needed: an asynchronous child also ends polls.

A wait for several futexes used to name the first. It now names none until one of them ends it.
