# Mending what six new incidents found

[The blind check](six-new-incidents.md) got three useful answers of six, and some wrong counts. This is what caused each find. The figures after a mend are from the same recordings, so they are not blind.

## Answers

| System | Cause | Mend | The first sentence now says |
|---|---|---|---|
| ledger | Go's probes came 0.4 s after the first message. Until then, jobs were given to the threads that carry goroutines, and no later event was ever such a thread's | Those jobs end when the process's tasks come into sight. A job also ends if another thread that reads its connection acknowledges it | Each takes 353 ms, up from 7.25 ms, and 80% of that is one `select` in `ExecScan`. The longest job is 0.75 s, as in the log, where it was 228 s |
| shop | It had nothing to do with jobs. PostgreSQL's own alarm wakes a waiter after 1 s, and the sleep after that was known for a lock only by the signal that ended it. With none yet, the backend looked idle, and its request "queued" behind itself | A poll with no timeout that follows such an alarm, with nothing read or written between, is the same wait. A session that ran `ALTER`, `TRUNCATE`, `DROP` or `REINDEX` in an open transaction is suspected, like one that ran `LOCK` | The database waits on a lock, perhaps held by the client that ran `alter` and has not committed |
| depot | Heads did not count redeliveries | They have that count, and a sample with each such mark once | The same 4 messages are delivered 39 times a second. That is right: the other two malformed orders never reached a worker |
| library | A starved queue named the other one, and stopped there | It goes on with that queue's own greatest change | More are made there, 74 a second, up from 1.6, mostly by `cron` |

For library we first added only a rise in the other queue's rate. That made forum say "8.3 a second, up from 6.2" of a queue whose jobs had become 26 times as long.

Redeliveries could not be read from the sample of starts. It keeps the 32 least marks, so one message that comes back often either fills it or is not in it.

A queue's id now comes with the flag that sends its name. We did not put queues' names into the host's file of statements: a name can hold a user's, and no such name reaches a file today.

## Counts and waits

| Find | Cause | After |
|---|---|---|
| Puts were missed on an AMQP connection | The first write that was seen was a content frame. Its bytes pass for an HTTP/2 frame of 131 KB, and a publisher gets no reply that would refute that | A protocol that is surely recognised replaces a guess. A publisher that begins so had 0 of 20 puts seen, and has 20. The old recordings cannot show it |
| `too_old` for 667 jobs of depot and 1,552 of ledger, whose puts were missed | Only an empty queue bounded the search, and RabbitMQ never says that one is | All are `not_seen`. Idle workers bound it too, and so does a known message that went ahead |
| A flood's waits were 16.9 s and 41.6 s, for a true 22.0 s and 46.5 s | Each sampled wait counted once, though a quiet second's sample has all its jobs and the flood's one in a hundred | 21.7 s and 46.8 s. Waits are weighted by the jobs that began. A step with no sampled pair takes the put of the next message that still waits |
| Two jobs began 0.1 s before their puts | A goroutine was thought to have one message, and acknowledged a later one. The job got that message, and kept its start | The one of 6 ms is listed with 6.5 ms, and with a doubt |

The same work found three more. A goroutine that only relays messages counted as a worker. A pool's thread that took its next message with no sleep lost all its later jobs, 13 of 61 in one run on a Redis stream. And a backlog in the list of incidents had no id, which ended every stitcher that tried to store it.

## While hosts are missing

A round of faults found that previews which lacked the workers' hosts read as "no worker is left". Such time no longer counts for the number of workers, and the verdict says how much of it there is. Ending the history at the first such window was rejected: one dead host anywhere would hide every backlog.

What a host sends after its windows are stored has no postings. Its links are still not found, but are no longer denied: the reason is `host_absent`, and the state `unknown`.

## Forks that stalled: not mended

In the trial, 13 forks of RQ's workers slept for 0.5 to 5.6 s until a collector's keeper woke them, and three of PostgreSQL's for up to 1.2 s. So it was the lock that [the kernel holds against all forks](../bugs/collector/probes-stall-forks.md) while it places or removes a probe. While it has that, it waits for the memory lock of each process that maps the file, and on a starved machine their holders wait for a CPU. The recording does not show the keeper's own waits, so that part is inferred. There were about 20 collectors starting on one kernel, at a load average of 210 on 32 CPUs.

The longest stall, of 10 s, was in a job's process as it ended. An untraced shell woke it, so nothing ties that one to the probes.

We could not repeat it with one collector. It started beside 16 processes with libssl, on two CPUs of a machine whose load average was 75 to 93:

| Also on those CPUs | Longest fork, untraced | With `--kernel-only` | With probes |
|---|--:|--:|--:|
| Nothing of ours | 8 ms, 8 ms | 10 ms, 58 ms | 9 ms, 10 ms |
| 12 busy loops | 9 ms | 37 ms | 18 ms, 10 ms |
| 24 processes with libssl that fork without pause | 104 ms | 30 ms | 79 ms, 84 ms |

A pause after each slow placement would spread such stalls but not shorten one, and would leave TLS unread for longer. With no way to measure it, it was not built.
