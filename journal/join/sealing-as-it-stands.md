# Sealing a result as it stands

## The problem

With a host dying every minute and a silence limit of 90 s, the seal always waits for someone. Every window was then joined as a draft, with no lookahead, and again for the seal
([late hosts](late-hosts.md)). The second join copied all kept graphs, joined 10 to 20% of the requests again, and nearly all in an incident. It had to give way to the first, so at 600 hosts
it ran at about real time and final results stayed 128 s behind ([churn](../cluster/churn-on-separate-machines.md)).

A dead host never sends anything more. So the second join changed nothing but the rules: one window of lookahead.

## The design

There is one kind of join, with the rules of final results, and it stores them durably. The *lead* goes on without hosts that are a second late, and notes what it lacked. A stretch of its steps
is sealed by naming it in the catalog, once the lacked hosts have nothing for it. If their records do come, a *repair* starts from the residue before the stretch. It takes over
whole requests as before, and stops when its residue has the same digest as the lead's at the same window. From there on the lead's results stand.

| Option | Why not |
|---|---|
| Keep drafts with no lookahead, and seal whole pieces as a layer | It saves the copy, but every window still has a second pass of seven barriers, and in an incident few requests are whole |
| The lead alone, and a full second join for late data | The least code. But a host that is always 30 s late means two joins for ever, which is the first release's fault |
| Repair to the lead's head every time, with no digests | Each short cut would cost all the windows since |
| Make the callees of missing hosts unmatched in final results too | Nothing would need holding back, but a real request from a traced address would be lost for good |

The price is that provisional answers now wait for the lookahead too. They are as old as calm ones, 1.0 to 1.5 s, and a second older for the one window in which a host stops.

## What we had not foreseen

**A dead host does send more.** Giving it up ends its slicer, which closes the open hops, and those are records of the very window in which it stopped. Their unanswered calls stay in the residue
for the horizon, 60 s. With a death a minute, the repair would never have ended. Filing the tail elsewhere would differ from `--input`. So the owner ends a *copy* of a resting slicer, and the
lead joins that tail, under the number of the batch at which it was presumed to end. If the stream does end there, the stretch is sound. If not, those windows are joined from the records.
The first test of this showed the presumed tail's cut requests in provisional answers, so truncated roots are held back.

**Held-back roots must be stored, and not shown.** A draft therefore writes its heads and summaries twice: all of them for the seal, and the shown ones as a cache. Other graphs are written once, with a field of their own.

**Equal keys are not equal hops.** A presumed hop and the true one can have the same link and window, so the digest covers the bytes of waiting hops and trails.

**Repairs make eras.** We waited 600 ms for a late host at first. A stitcher's crash pauses its hosts for about 1.1 s, so ten crashes made seven eras where four were allowed. The wait is now 1 s.
A host that keeps pausing would still use up the catalog and slow long questions, so after 20 eras in ten minutes the next repair trails the lead until a minute is calm. That is the old design's cost, for that case alone.

**Pending results cannot be deleted as drafts could.** Past their share of the disk, the lead stores only what answers show, and those windows are joined again at the seal.

## Who waits

A root was shown unless its service was known to be called, so a tier that was late from a cluster's first second showed its callees as requests. A rule for a window's last 20 ms covered one case of that.
Now a root of an unknown service is held while any missing host has never been joined. The cost: a new cluster that has such a host shows no request until the host comes or is given up.
We looked for evidence that would tell a late caller from a late callee, and a host that has sent nothing gives none.

**A caller on the same host can be late too.** The independent check's `cap` round (seed 1701) showed 668 requests in a provisional window of 501, with the right count of events. The excess was one host's share,
so we first looked for a draft that was summed twice. But both such windows were the last that a late host had sent, and the crowd makes one local call for each request: the excess was that window's callees.
A root is decided by the open calls of the *next* window, which was missing, and a node that is short of memory presumes no tail. Earlier callees were held for being older, and the topology ignored calls within a host.
Now a draft also holds a root that an open call of its own window covers. A caller that ends before the window is emitted leaves no such call, so a local call also marks its service as called.
It does not mark the client's address, which would hide every request from an untraced local client for as long as any host is late. The case that this leaves is in the limits.
The round then ran twice, and no window had too many requests. The first run, niced on six cores of a machine at a load of 40, was still catching up when its wait for final results ran out. The second, on 24 cores, passed.

## Callees of a dead collector's host

The independent check found that they became requests as soon as they were final: 13,377 where 5,452 were made. Our churn tool had compared provisional counts with final ones, and could not see it.
Topology cannot decide a final result, since `--input` must give the same. Nor can the mere absence of a host's records: a quiet host looks the same, and an untraced client on it would lose its requests.
So the fact travels in the records. A stream that ends with no last batch lists its own endpoints and the ports that it has called, and roots from those addresses to those ports are unmatched, for an hour or until the
endpoint is seen again. That end also lets a wrongly presumed tail drop out of the residue. We first took the ports from the tail's own hops, and a host with three requests a second had none there.

## Measured

Five stitchers on two cores of a busy machine, 48 simulated hosts with a lock incident, a silence limit of 45 s, a death every 30 s, a kill, and 8 hosts cut off for 22 s. One run.

| | |
|---|--:|
| The cores were busy: calm; with one dead host; while repairing | 62%; 48 to 55%; 79% |
| Answers' age: median, p99, most | 1.2, 2.4, 2.7 s |
| Final results' lag, at most | 48 s |
| Repairs | 2: after the kill and after the cut. None for five deaths |

Four stitchers with a quota that the load fills to 70%, and an eighth of the hosts stopped for 30 s: answers were just under 3.0 s old at most, and final again 40 s after the hosts' return. During the cut
an event cost 5% more than when calm. The same run on cores that were shared with builds, at a load of 120, failed with answers 16 s old. With the later changes below it gave 2.9 s and 40 s again.
With one of five killed instead, so that the rest were near 90%, answers reached 5.7 s, and were fresh and final again after 70 s.

Drafting costs 6% of the join: 1,410 ns a hop against 1,330 (`stitch-lab join --drafts`).

## On separate machines

The first run, 600 hosts on 16 two-core stitchers that were 60% busy when calm, failed: answers 7.3 s old at p99, and finals 155 s behind at the end. Up to the cut-off, the seal jumped as planned.
But the returning hosts' slicing was held to 1.6 times real time because answers were old, and answers were old because the repair ran. So they took 95 s to catch up, the lead lacked them for 140 s and not 45, and the repair
ran at 0.45 of real time over all of that. Each second of their backlog costs a tenth of a second's work, and each second that they stay behind costs a third. So now the repair waits while they gain,
they go at two to three times real time, the repair's loading is on the niced threads, and its assembly overlaps its next step.

## Not done

**A stopped host's last request can change its id.** The independent check twice saw the last request of a frozen collector under an id that never became final. It had been answered, so it was not truncated,
but three more of its events came after the thaw, and an id sums them. c7bcc7f held back all roots of such a host, and those rounds then showed no such id.
But `WhileAHostIsLateOldGraphsMakeRoomForTheLogs` then failed: a disk of 1 MB held 3% too much as a backlog was joined. We think that the change only moved the timing, and that the fault was there before: floors rise only at
a seal, and nothing bounds a step that catches up by the room that is left. That was not mended, so the change was taken back. Bound such steps first, and then restore it.

A repair still copies the whole pieces of the windows that it passes, and reads their guards, so it costs by time as well as by late data.

Hops that wait for an open caller are still shed past a weight. Writing each waiting body once, and keeping it cold, leaves its key, slot and mark: about 130 bytes that every step walks, against 160 for a small hop.
So that would raise the limit two or three times, and not remove it. A real spill needs keys that wake only when their call closes.
