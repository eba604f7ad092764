# A DNS lookup is a call

**Problem.** When each lookup of an Express service took 60 ms, `why` never named DNS. A datagram has no position, so it was no call.

## In the collector

| Option | Why not, or why |
|---|---|
| Port 53 alone, with no bytes read | It gives no outcome, and cannot pair the queries that c-ares sends on one socket |
| A parser in the kernel | More for the verifier, and a second way for content to reach the collector |
| The framers' excerpts (chosen) | A message is known by its form on any port. A socket that sends anything else gets the order to copy nothing, and that order is all its state |

glibc sends its two queries with one `sendmmsg`, so the first two messages of that are copied. `NXDOMAIN` is no failure, since search lists cause it all the time.
The type is not part of the operation, or one cause would be two rows. The name server's end makes no hop, even if it is traced.

## Whose it is

A thread or goroutine that looks up for its own request needs no new rule: with eight at a time, glibc, c-ares and Go each had 40 of 40 right. Node.js hands the lookup to
a pool. The table counts, of 40 requests to Express that call Redis, look up and connect, those with exactly these calls.

| A pool's lookup is | Calm | With slow DNS | What went wrong |
|---|---|---|---|
| No call, in another recording | 28, without it | | |
| An ordinary call | 0 | | The job that came back passed for a whole request's. 33 lost the next call too |
| A step of the job that the loop had at the wake | 5 | 23 | The loop's job is stamped after the wake, and the planner then moved the pieces apart |
| Kept aside, and filed with the call after its hand-back | 37 | 28 | libuv writes once for several results |
| Filed with the next connect, in order (chosen) | 40 | 31 | |

The last also lost something: where a full pool's lookups are followed by replies and no connect, 34 of 40 are right, against 40 as ordinary calls. All these links are `inferred`.

libuv lets two threads look up at once, so most of the rise was a queue for them: 67%, with DNS second at 28%. Following the holder's wait to the datagram's peer made it
`92% of it is payments-1 waiting for the untraced peer 10.9.0.54:53, for "DNS lookup of psp.estate.test"`.
