# Late hosts without a second join

Drafts, remainders and guards are still as described here. The three drivers gave way to [two that share their rules](sealing-as-it-stands.md).

## The problem

While any host was late, every window was joined twice: at once without that host, and again in full for the seal. On 13 two-core
stitchers, 76 of 608 hosts were cut off for 30 s. The second join made healthy hosts late, which kept it running, and two minutes
later answers were 12 s old and ageing. Callees of late hosts showed as requests, three times too many. And a provisional window was
never made again, so data that came 8 s late stayed out of it for as long as any other host was dead.

The hard part is that final results must equal those of `--input`. Any root may turn out to be a late host's callee.

## Options, all on paper but the last

| Option | Why not |
|---|---|
| Join a span again from a residue, until the residues agree | It costs by time, not by data: a host that is always 30 s late means a full second join for ever |
| One join that holds everything doubtful in memory | A stitcher's death loses up to the silence limit of state, and fresh windows wait behind its rebuilding |
| Match all keys again, and assemble only changed trees | Exact by construction, but the pulls are the network's share, and they are all repeated |
| Receipts: each kept request lists its hops, and later joins filter the raw records | Every later pass reads all records, and a receipt must find a stream's present owner |
| Keep requests that span several windows | Then a window's rest is complete only several steps later, and every break in the sequence needs a flush |
| Layers in the final catalog, so that nothing is copied | Each episode adds an era, and every long question reads all of them |
| **Keep the requests that lie within one window, and store the rest** | Taken |

The last makes each window independent. Its draft is whole pieces, a remainder and a list of the tenures that it lacks, and any join, provisional
or final, reads the remainder and the lacking records. A draft is only a cache, so no failure can make a final result wrong. The final
format did not change, since the seal copies the whole pieces.

What it does not save: requests that cross a window's edge or follow a wait are joined twice, so in a stall of 500 ms all are. And each pass copies the
stored graphs. In the simulation's calm traffic the final join moved 11% of the bytes that the fresh one had.

## Guess, then check

Whether a root is a request is guessed from what earlier requests showed: a tier and port that this client address has called from another traced host.
Addresses alone fail on loopback and behind NAT, and the tier alone fails where a service has both kinds of clients. We first meant to record which host
had called, and wait only if that one is late. But clocks that differ make callerless hops too, and showing one is worse than showing a real request late.

A guess must not reach a final result, so each whole request leaves a guard, which goes through the matcher as a hop would. Guarding every key would be
a second match. A call whose callee read it from first byte to last can hold no other hop, so only roots and the other calls are guarded. A touched guard
ends the era, and the windows are joined from their records. We saw that while nothing had been learned yet, in the first seconds of a cluster.

`stitch-lab join --late` then let each host of 136 real recordings be late in turn. Of 559 trials, 558 gave the same digest and one touched a guard, behind HTTP/2 inside TLS. None showed more requests
than the final result. With no host late, the median recording had 91% of its requests whole. Saturated pools had as few as 1%, since nearly every request there follows a wait.

An outside check found two faults. A root in a window's last 20 ms used to wait for the next window, in case its caller was there, and so 4% of provisional requests had another id than their final one.
What is known of callers does that job now, and the wait is gone. And callees that waited for an open caller became requests when that caller's host fell late. A root from an earlier window is now never shown.

## Fresh first

The rehearsal: four stitchers under a CPU quota that the load fills to 70%, 48 lean hosts, and six of them cut off for 30 s. The machine
was shared, at a load of 30 to 80, so the quota fitted differently each time. One run each.

| Version | Oldest answer | Final again |
|---|--:|---|
| Drafts; the final join rests while fresh ones are 3 windows behind; steps of 400 ms | 6.3 s or more | Never |
| Late hosts' slicing held while answers age; steps down to one window | 7.0 s | Never |
| Graphs in columns, and room for drafts to grow | 4.7 s | Never |
| Steps of at least four windows | 2.9 s | 25 s after the hosts' return |
| Steps of 1.2 s, on niced threads; rests in proportion to the age | 5.0 s | 65 s |
| No rests: a step waits at each barrier instead, and grows while it need not | 2.3 s | 28 s |

We took the join's CPU for the trouble, and made its steps smaller. That was wrong. A profile showed that drafting adds only 7 to 10%, and the
phases showed why nothing moved: on busy nodes each of seven barriers takes 60 to 100 ms even with no work, so a step of one window took 600 ms.
Large steps are the efficient ones, and they must be interruptible instead. Niceness does nothing under a quota, and waiting at barriers is
slow to react on real cores, so there are both.

The first of these versions also ran on 20 separate machines with 600 hosts. No false request showed, but answers reached 4.9 s at p99 and the seal did not catch up.

The last one passed here by luck, and failed on a quiet machine and on 16 separate ones, where the seal fell behind at 0.8 s a second while a quarter of the CPU was idle. There answers are 1.6 s old
even when calm, which was above the age at which steps waited. So each waited its full 4 s, took that as a reason to shrink, and did 2 s of windows in 5.5 s. We had assumed that old answers
are the backlog's fault. Now a step covers at least six windows, and waits for a part of their time that rises with the age, up to two fifths. Side by side in the rehearsal, that gave an oldest answer of 2.2 s, and a fixed fifth above 2.2 s gave 3.0 s. Both drained in 20 s.

That run showed a second limit. A step took 500 to 600 ms for one window and 900 to 1,200 ms for two, since every phase waits for the slowest node and two fifths of it is one thread putting requests
together. So after a power cut the fresh join stayed 7 s behind for 20 s. Putting together needs nothing more of the partition, and now runs beside the next step. The fresh join also takes larger steps,
and skips ahead after 3 s instead of 5.

Amending at first left every replaced draft on disk until the seal. Five groups of hosts that returned one after another grew results from 0.2 to 1.1 GB in a minute.

## Waiting hops and memory

Once the heap could overflow to a file, we tried shedding no waiting hop for lack of memory. With 24 hosts of 10,000 threads whose requests take 30 s, on one stitcher of
704 MB, up to 1.1 GB overflowed, a step took 25 s, and the seal stood at the seventh window for minutes. With shedding, the same load settles and 2% of its events are `over_limit`.
Every step walks all waiting hops and writes them all into its residue, so none of them is ever cold. A real spill needs residues that hold only changes, and was not built.

The same load showed drafts being made of a replay that was merely slow, which took more of the memory that it lacked. A replay now gets them only while it waits for a host.

## Always drafting

A draft needs no later window, so making one for every window should answer 500 ms sooner. With 12 live hosts (`lab.bench --cases live`, one run each, at a load of 55)
the median from a request's end to an answer fell from 1.17 to 0.76 s. But the p99 did not (1.47 and 1.67 s), CPU rose by 9%, the summaries and slow graphs doubled, and
every answer about the present became provisional. So drafts are still made only when final results are late, and the aim of 1 s at p99 is missed.

## What is still missed

Under a quota the join needs about a fifth of the CPU free, since each barrier waits for the busiest node and unused quota is lost. With one of five stitchers killed at 70%, so that the rest
were near 90%, answers reached 16 s and finals 39 s in the 90 s that we watched. A run with a lock incident, a kill, a cut and dying hosts did no better: the quota was set from calm
traffic, and the incident alone filled most of the rest. With no quota, the same load took the same CPU with a dead host as without. So the next step is fewer barriers, and not cheaper drafts.
