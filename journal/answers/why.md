# Naming the culprit

## Chains: who filled the pool

A long lock hold in the ledger leaves a few requests on the lock and many in the queues upstream. In
a recording with four order workers, 43% of the p99 rise was queue time; behind a throttled disk it
was over 90%.

The plan was a table for each host's pool, holding the blame of every hop that occupied it. It was
dropped on paper, for two reasons. It multiplies a summary by the number of hosts. And an average
over the range dilutes a stall: 16 workers held for 200 ms once in 30 s raise the mean occupancy by
5%, which is noise.

What was built rests on one observation: the occupants of a stalled pool are slow requests
themselves. Each row carries its route (gateway, order, ledger), so the slow bands already say what
was under the order tier. Their time less that of as many ordinary hops is the excess, and the queue
goes to it. This costs no storage. Its price is that chains go by tier and not by host.

The first version named the right cause in 20 of 30 recorded incidents, counting those that the
slicer got wrong. The mistakes that were its own:

| Recording | Said | Why | Now |
|---|---|---|---|
| PostgreSQL row lock | 99% network | The holder was idle in its transaction, which is "waiting for the network", and 300 ms of such waits took over 4.8 s of lock time | A thread's wait for its own client is no call |
| Python's interpreter lock | 77% CPU of other threads | The holder was on the CPU, and so, a little, were they | What a holder chooses to do stays with the wait; and a holder's loss must be a 64th of the wait |
| Holder that calls another tier | 41% on the callee | The holder's own calls are requests, 0.3% of all, and the slowest | Entry tiers are explained apart |
| Throttled disk | 92% "hung" in a queue | A backlog of 3 s looked like a hang, which overrode the chain | A queue is no hang while finished requests have a cause |
| Java collection pause, on a later seed | 51% run queue on PostgreSQL | The backlog crowded the database for 1 ms a request, and the queue multiplied that. Handing only to the leading causes did not help | Workers that waited for a thread lead downstream only to an excess near the queue's own size |
| Hot lock | 87% lock, 10% run queue | The released waiters all run at once | A small aftermath on the same host belongs to the stall |
| A request that holds the lock | 79% and 21% | The holder's own sleep stood apart | They are one cause |

A wrong guess: that on-path time light in its request could lose its host. A request that queues for
3 s and then spends 25 ms on the bad disk has the root cause in under 1% of its time. Each kind is now
weighed without the waits that it may cause.

## Noise

Counting requests as independent trials makes every burst significant, so the test is a likelihood
ratio divided by the baseline's overdispersion, with the range's worst second left out.

- Pearson's estimate of the dispersion failed on real data. One start-up window of 11 requests made
  it so large that a rise from 2 to 45 ms, held for 4 s, scored 1.5 standard deviations. With the mean
  deviance, and the same test on whole windows beside it, it scores 7.1.
- The search for a rise was worse than it looked. No calm recording showed it, but in simulated
  minutes where one window in ten has a burst of 1 to 16 ms, it found a culprit in 50 of 200. The
  stretch had simply swallowed every large burst, leaving a clean baseline. Asking for either high
  density or a threefold peak left 22. Multiplying the two, so that a sparse stretch needs a towering
  peak, left 1.
- A higher bar in standard deviations for searched ranges (4.5) then only cost a plain incident on a
  busy machine, and went.
- On a shared machine, a calm run's p99 does rise when a neighbour takes the CPUs: from 1.7 to 6.4 ms
  for 2 s in one. No test can call that noise, so a found rise must also be long or steep. A first
  rule by ratio alone missed a slow disk on one of 200 hosts (15 to 24 ms for 3 s); milliseconds
  count too now.

The thresholds were set on two seeds of the suite and on these simulations. On the next seed tried
(7, on a busy machine), the cause was first in 46 of 47 incidents and its share right in 44; two of
the three misses led to the rule for workers that wait for a thread.

## A pause that few requests see

On three fresh seeds, at a load of 60 to 95, 116 of 126 incidents were right. All three Java collection
pauses said "queue" and no longer named the VM thread. We blamed the newest rule for queues, wrongly. The
slicer had learned to call the safepoint's futex a lock, while the queue behind it still said that its
workers were in a `wait`, and the two kinds no longer met.

Letting them meet would not have been enough. In one run 119 slow requests queued for 2.5 s in all, and a
single one met the safepoint itself, for 27 ms: less than the ordinary work of those requests, so the test
on sums calls it noise. The evidence is in the length of one wait, not in the sum. A background thread that
held any request for half of a slow request's time now gets the queue. The same rule put right two
hot-lock runs that had been written off as noise, where the dispatcher waited for a thread. With a queue
behind the stalled thread itself counted as its aftermath, 122 of 126 were right, and 41 of 42 on seed 1.
The rules were made on those three seeds, so they are no longer held out.

Still wrong: two neighbours, where a kernel thread or another process had the CPU last; and two shares of
0.88 and 0.89, where a few requests near p99 had time under another kind (a timed futex wait, the network).
A Go mutex, graded apart, misses its share on three of four seeds: its released backlog crowds the ledger's CPUs,
and the queue multiplies that. Folding this in would fix the share of a verdict that names no lock anyway, so it stays.

## The backlog that a lock leaves

`stitch-lab fleet --hosts 1000 --seconds 8 --seed 1` gave its lock 76%, and 22% to a queue "behind cpu" on the
same host. That was the lock's backlog draining. The workers were no slower then, so the chain kept it as a pool
that is too small, and at 29% of the lock it was just over the quarter allowed for an aftermath. Raising that
quarter would have hidden unrelated queues too. Instead the queue that the cause already holds up is the evidence
and the limit. The lock now gets 99%, and no verdict in the 119 runs of seed 11 changed. A wrong guess: that the blocked
Node.js loop's low share (88% on seed 13) was the same thing. Its remainder is the burst of calls after the stall.

## One host of a thousand

`stitch-lab fleet --hosts 1000 --rate 3000 --incident disk` was reported as a miss. It slows about 15 of
the 3,164 requests in its stretch, and p99 goes from 15.1 to 15.3 ms: there is no rise to explain. At p99.9
the host gets 97%. Switching percentiles unasked would answer another question, and give noise a second
chance at a culprit, so the causes stay empty and the note carries the verdict for p99.9.

## Summaries

Every row with its host, thread, lock and holder is nearly unique, so a hash table of them would cost
a miss for each step. Instead a step that is light in its own request goes into an array by route and
kind, a heavy one is appended to a vector, and grouping happens once, at encoding. Folding is by band
of latency, so one host of a thousand survives: it is rare among all requests but heavy among the slow.

By `perf` over `stitch audit --input`, the first version took 0.26 us a hop on the fleet shape and
0.46 on the lean one. Over 25 minutes of 100 hosts on three stitchers (3 M requests, no ingest at the
time, a busy 32-vCPU VM), `why` over 15 minutes took 56 to 109 ms, of which the summaries were about
10 for each period; most of the rest is reading and scanning windows for the baseline.

## Exports outside the stitcher

An exporter inside each stitcher would need a bounded queue, a count of what it dropped and a cursor
that survives failover. As a client of the question API it needs none of them: the stored results are
the queue. The price is a pass through JSON on one thread, so a large fleet can export only its slow
requests.

## Entry tiers in the search

Verdicts were by entry tier, but a window's head had one histogram. So the heat map, the metrics and the search for a
rise all mixed a batch job's calls with users' requests, and a steady 6% of very slow calls would set p99 and hide a lock from the search
(`Why.SearchesEachEntryTierByItself`). Heads now keep a histogram for each entry (65cf536). On 127 recordings of the suite, 117 answers stayed the
same bytes; the other ten changed in their periods or details, and none gained, lost or changed its culprit.

## The same verdict everywhere

Nine questions on each of five recordings were put to the command, to another stitcher's API and to `--input`. The first
two always agreed to the byte. `--input` has 8 partitions and the cluster had 3, so light rows are folded apart: where we read the differences,
shares moved by 0.0001, and one example was another. Removing that needs exact rows, which have no bound, so it is a stated limit.
