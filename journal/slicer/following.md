# Following a wait to what ended it

**The problem.** On a mixed estate five of seven wrong verdicts blamed a healthy network, and a slow worker behind a Redis list was
"redis-server queued for a worker, waiting for another tier". A hop said what its occupant was doing, one level deep and on one host. `why` guessed
the rest from what rose nearby, and whatever a call's callee did not fill was called the network.

## Who keeps the history

The writer cannot know that a reader waited, and the reader's host has none of the writer's history.

| Design | Why not, or why |
|---|---|
| The join asks the writer's slicer afterwards | Results would no longer be a function of the windows. Not built |
| Pull the occupant's own hop, by its link | A worker behind a list has no hop. And every long hop would have to outlive its request in the join, and be written in every residue. Not built |
| Send all trails to all partitions | Grows with hosts times partitions. Not built |
| **Writers file trails in case, under an allowance; a lead pulls one as a call pulls its callee** | Built. A trail is a packed hop with no events, so nothing new is booked or stored, and it travels in the role of an open hop |

A queue of seconds overlaps hundreds of calls, most of them older than the join keeps. One is followed for each server and scaled. Keeping every trail
for six windows would have made a busy host's residue about ten times its hops (arithmetic), so only replies of 500 ms are kept for long.

## What each step gained

Shares of the requests around p99, on recordings of the suite, on a 32-core machine with a load of 40 to 55.

| Change | Before | After |
|---|---|---|
| Trails and leads: a computing worker behind a list | 95% a queue on Redis | 99% of the rise on the worker |
| A loop's reads up to 1 ms into the hop's next slice count, since that slice begins at the wake | A slow replica 41% | 62% |
| A loop's other inputs of the same turn go along as rivals, and the join takes the one with a trail | 62% | 93% |
| A newcomer that takes a monitor out of turn leads to the hand-over that it got in the way of | Jetty's holder named in 181 of 224 long waits | 206, and the other 18 name nobody |
| Goroutines' wakes in place of threads': etcd's follower that syncs slowly | 53% `unknown` with `--kernel-only` | 74% the follower's disk |

## Cost

The functions that follow waits, as a share of the slicer's CPU by `perf` on `stitch-lab slice`. Reads and writes pay about 1% more, inlined.
The recordings have under 40,000 events a second, and the allowance is by time, so the share falls on a busier host.

| Recording | First version | With a call's trail cut at its request's start, 128 spans for 384, and a charge for each span |
|---|--:|--:|
| `payments_three_tiers` | about 3% | 3.7% (a wider list of functions) |
| `nginx_busy` | over 10% | 4.2% |
| `haproxy_busy` | over 5% | 2.8% |
| `pool_saturated` | over 17% | 9.9% |

Following handshakes and naming a busy thread's writes then added about one point to each.

## Evidence for the network

The smoothed round-trip time is no evidence: an acknowledgement rides on the reply, so it measures the server. The kernel's minimum lasts five minutes, and
misses an onset. So the collector takes the least of the latest samples over all connections to a server in 65 ms, and it only ever explains a gap between two traced ends.

No tracepoint marks a send short of the packet path. But `tcp_wstamp_ns` holds the time of the last one, and `tcp_probe` runs at the acknowledgement
that follows, so the event comes late and says how long ago. A tail-loss probe is not counted as a retransmission, since a delayed acknowledgement provokes one.

## Three wrong answers

**A server too busy to read.** A hop began at a read, so a request in a socket had none, and its caller was "waiting for ADDRESS, with no known cause". With nginx timing out on a Python
server that took 400 ms a request, that was 97% of the rise. Arrivals are recorded even before the accept, so each socket with a request unread for 500 ms is now reported as an open hop, all of it
a queue. The join already knew what to do with those. The verdict became 100% that server's CPU. The readers are found from the port's other connections when needed, so no event pays.

That showed a second fault. An open hop was put down whole to its present wait, even to a call of 1 ms after 2 s in a queue. Such a callee is too young to be reported, so 43% of one recording
went to "waiting for the database". A call under 500 ms now gives way to the hop's longest other segment.

**A busy broker.** A write within 2 ms of the last had no trail, and a thread whose rests were all short counted as busy, so 20 ms of messages shared the first one's. Sampling
one trail for many would name the wrong producer. So each write on a connection that pushes gets its own, at a price that allows about 4,000 a second: 3,000 of 3,000 in the test, from 185.

**A delayed acknowledgement.** A sample is the round trip plus the lesser of the server's time and 40 ms. If the callee took as long as the sample, the sample proves nothing, and the gap is `unknown`. The cost is that a real
delay under 48 ms is not named for calls whose callee is slower still, except a connection's first. Subtracting the callee's time from the sample would have lost more, since the sample is of the quickest call and not of this one.

That rule first changed the blame of requests that were already stored, since blame is worked out again at each reading. A block now says which rules it was summed by.

## Wrong guesses

- That a thread which waits for its client's next request holds nothing. A MariaDB session in a transaction does, and the row lock lost its holder. Such a thread is
  passed over only if the waiter that was woken just before it had to wait again.
- That a chain always goes on with the waker. After a call the thread goes on with its own earlier work, or a worker's trail would end at its last `BLPOP`.
- That a timer's wait is the last poll. Other input cuts it into many, so earlier polls count too while their timeouts could have been for that timer.
- That a gap with no evidence would be rare. A PostgreSQL login made 68% of a request with a connection of its own `unknown`, where it had passed for the network. A slow
  set-up is now a wait of its own, followed to the server, and 0.2% is `unknown`.
- That any wake ends a wait for the waker. At shutdown a main thread called off its workers' reads, and was blamed for a lock on another host.

## Three waits that a second estate showed

| Incident | It said | Cause | After |
|---|---|---|---|
| A replica's slow sync holds up commits | 38% a lock, 35% a wait, 15% the replica's disk | The thread that reads acknowledgements is a loop, and a loop idle in its poll "holds nothing". It never replies to anyone, so a wait that it ends is now walked back to its input, as a goroutine's is | 88% the replica's disk |
| A full channel in Go | "Waiting for goroutine 15" | Only timers and unlocks had stacks. One in eight other wakes now has the waiter's | Both functions are named |
| `runtime.Stack` stops the world | 95% "waiting for a CPU" | Only the last pause was kept, and a collection followed at once. Connections accepted after a pause were not known to have waited. Any pause was also called a collection | The pause, and who asked for it |

The asker's stack cannot come from the timer, since the work runs on the system stack. It comes from a probe on `stopTheWorld`, which the collector does not go through.
