# Truth, and how it is graded

## The problem

Blame adds up to the latency even when it is wrong, and a graph with a neighbour's call looks like
any other. Only a workload that logs what it really did can show a mistake. It has to do so without
giving the tracer any help, on servers that we did not write.

## Who logs a hop

The plan was to read request ids out of nginx's, HAProxy's and the databases' logs. Those have
milliseconds, and a kept-alive connection can carry several exchanges in one. So the id travels in
the path or a query comment, our own services log their hops, and a caller logs the hop of a server
that cannot: it knows the client port and, on one machine, shares the clock. Two foreign servers
cannot then stand next to each other. Nothing in the suite has a proxy call a proxy.

The format first said that a hop stands for the true hop that it overlaps most. That was dropped on
paper: a server that is preempted in its last write overlaps the next exchange more than its own.
"The first true hop on that connection that had not ended when this one began" needs no tolerance,
provided that servers take the time before their last write.

## Scenarios that were themselves wrong

| Scenario | What was wrong | Now |
|---|---|---|
| Slow syncs | The application synced 16 KiB in a loop. This disk does that very quickly, so stitch said 40% disk, 34% CPU and 20% run queue, and the truth's "100% disk" was the wrong one. | A cgroup limits the ledger's writes a second. |
| A stepped wall clock | A 3 s step was written into the batches' clock offset, and half of the graphs broke. But the collector reads the wall clock once, so no recording has such a step. | The collector runs under libfaketime, and its clock really steps. |
| The hot lock | A thread per connection under open-loop load collapsed to a median of 1.1 s. | A pool of 32 takes the lock 64 times a request. |
| Throttling | A quota of 32 ms in 100 left p99 at 3.6 ms: there was no incident. | 22 ms. |
| Stopping the Python service | It was killed before it had logged its last request, once in 366 runs, and that request's right link was scored as a wrong proof. The client's record matched the graph's start within 21 us. | It waits before it ends. |
| A request that sleeps under a lock | The truth wanted `lock`. stitch named the sleep, which is the root of that chain. | Either counts. |

## Development seeds say little; new kinds say much

The first grading, of 86 runs, found no wrong proven link, and 98.8%, 98.0% and 100% exact graphs for
blocking servers, proxies and Node.js. Ten minutes of fixes later all three targets were met. That
was mostly a fit to the kinds at hand. Each batch of new kinds then had some that failed outright:

| New kind | Exact when first seen | Why |
|---|--:|---|
| asyncio | 0% | A read's consequence comes one to three turns of the loop later. |
| Varnish | 2% | Another thread fetches while the client's thread sleeps. |
| Node.js with libuv's pool | 28% | The call follows an eventfd, not the request's read. |
| A saturated pool behind futures | 4% | The worker never touches the client's socket and never sleeps. |
| Worker processes behind socket pairs, or a process pool | 0% | The hand-off is neither a wake nor a pipe of the reader's own. |

Other new kinds were right at once: five tiers, a traced load generator, requests in parts, a
connection per call. A new seed of a known kind mostly moved a figure by a point or less. So the
figures in docs/accuracy.md hold for the kinds in the suite, and a server with a hand-off of its own
may do much worse. Those failures were missing or inferred links, never proven ones. Totals hid such
scenarios, so the suite now lists each one that misses its target alone.

## Noise

The machine was shared with compilers, at a load of up to 60 on 32 cores. A sole injected cause is
taken to have all of the rise, but under that load run-queue time really was 10 to 25% of it in some
runs, and they count as misses. Runs now get a high priority, which helps only in part. For calm
runs the load generator's own p99 decides whether a rise was real: one such run went from 1.9 to
7.1 ms, and stitch rightly named the run queue.

Starvation also found what quiet runs did not. Larger batches took HAProxy from 99.7% to 95%. And a
gateway's lock turned out to be held by a thread of another run: about one collector in a hundred,
started inside a PID namespace, adopted a process from outside it. Such a process has the number 0
there, which matched the scope in the instant that it was cleared after the self-test.

Three seeds recorded at a load of 21 to 97 had 116 of 126 verdicts right. They were then used to fix
`why`, so the published figures come from three more, recorded afterwards.

## How the sample application names its hops

A request is `GET /VERB/REQUEST/HOP/ACCOUNT`. A hop's number is 16 times its parent's, plus its place among the parent's calls. Each request and call has
padding of its own length. The hops of proxies and databases are logged by their callers, since those servers' logs have only milliseconds, and
`lab/suite/wire.py` reads stream ids from the loopback device for servers that cannot log them.
