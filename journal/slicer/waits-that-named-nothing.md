# Waits that named nothing, or the wrong thing

Most were found on an estate of 13 services: nginx, Tomcat, FastAPI, Express, gRPC in Go, and their stores. Each figure is from one recording, judged again after each change.

## DNS in Node.js

Look-ups of 60 ms run on libuv's pool, and all time on a pool's worker counted as a queue behind that worker.

| Change | Answer |
|---|---|
| A datagram's peer is named in a holder's wait | 89% is "queued for a worker, behind node (waiting for DNS)". True, but it suggests more workers |
| A worker that was woken for the request does the request's own work | 95% is "waiting for DNS at 10.9.0.54:53" |

## A garbage collection in the JVM

One pause was a dozen rows: a barrier, the VM thread's lock, and 16 workers that wait for each other. Only the few rows with a sample had the reason.
A thread whose samples are mostly in a collector now counts as one, and a wait that leads to such threads for a third of its time is one pause.
The first cause went from 39% to 67%. Counting the collector's waits for a CPU with it took two other recordings from 77% to 90%, and from 72% to 98%.
One recording of a starved machine fell from 91% to 82%: a lock whose holder lacked a CPU is no longer spread over the pause. Names of threads would have been simpler, and no rule may use them.

## A future that passed for a lock

A Java thread parks on one word for everything. Once that word had been in a convoy, every later sleep on it was a `lock`, also those for the JDK's HTTP client: 34% of one request that only computed and called.
Two changes each mend that. The runtime now tells what the thread parked on. And in any runtime, a private word that a client's loop or helper wakes is no lock.

## A worker with a backlog

In `backlog_in_a_list` the worker's trail covered 0.3 s of a wait of 1.9 s, and Redis got the rest.

| Change, each on top of the last | The worker's share |
|---|---|
| None | Under 15% |
| Sampling goes on past a slow call | The same. This was my first guess |
| The walk goes on past a switch that the kernel did not report | The same |
| Short sleeps over 200 ms old are pauses | 32% |
| So are calls that are short beside the busy time | 89% |

The cause was that reads are forgotten after 200 ms. The walk then took a later read for the sleep's input, and ended there.

## A blocking command on a shared connection

A timer sent `BLPOP` on the connection that requests use for `GET`. Their waits were followed to whatever next woke Redis: 58% "input" and 42% a sleep, both "for GET".
The table of calls could not help, since no request made that call. Replies come in order, so the wait is now a queue that bears the earlier command's name: 100%.

## p99 of a forking server

Compared request by request, all of the difference lay before the hop's start: 6.1 ms in the worst case, of 23 ms. The request had no `arrive` event, so it began at the child's read.
In five recordings, 6 of 3,109 accepted connections lacked one. No arrival at all lay in the 20 µs before an accept returned: there the socket has an owner and no entry, and passed for foreign.
The accept's exit now reports such bytes. My first guess, that the load generator waited for a CPU, was wrong.

## The freezer of cgroup v1

It takes a sleeper where it lies, with no switch, and a wake during the freeze has no tracepoint. A hook on `freeze_task` would give the start, but needs kprobes or trampolines, which the collector does without.
The thaw's wake shows the frozen state. So the whole sleep is `throttled`, and its reason says that the part is unknown: 1,301 ms in `frozen_in_a_sleep`, of which 300 were the sleep.
