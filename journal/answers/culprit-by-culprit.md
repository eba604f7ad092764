# Incidents are detected culprit by culprit

## The problem

Incidents were cut from latency curves, and two faults share one curve. So the answers repaired the result: they bisected rises by cause, sampled failures by culprit, merged, and moved baselines. That was a second detector of 1,060 lines, which read summaries as it went, and `why` and `incidents` took different paths through it. Of 900 made-up stories 66 broke a rule, and about half of those had wrong ends, a spoilt baseline or a hidden second cause.

## Where a culprit's series comes from

| Option | Why not, or what it costs |
|---|---|
| Read a summary for each block when asked | No new format, but 480 reads from every stitcher for one `why`. It is kept for results of 0.5.0 and earlier, and only around a rise |
| Count each request's own times as it is joined | It walks every path, which the sample of blame exists to avoid |
| Each culprit's mean time | 1% of requests that lose 100 ms vanish beside a usual 60 ms |
| One main culprit for each request | A sleep of 40 ms beside a usual disk of 60 ms goes to the disk |
| Keys with the host | 200 hosts by 30 endpoints are 6,000 rows in every window |
| **A small table in the head, worked out from the piece's summary** | Requests of one latency band count with their mean time |

Only the last was built. A cell has a host if one has all its requests, which is enough to see a fault move between hosts. The band's mean dated a hang 12 s late where two hangs ended together, so the one request with far more than the mean now has a cell of its own.

The search of one series is unchanged. It was tuned on real noise, and a culprit's series is the easier case.

## What each step gave

Stories are from `stitch-lab incidents`. Attribution of failures was rewritten over the same time, so later rows have its gains and its early faults.

| Build | Seeds | Broke a rule | Hid an incident |
|---|---|--:|--:|
| The old detector | 1000–1299 | 18 of 300 | 2 |
| Series of time only, and the second detector deleted | 1000–1199 | 28 of 200 | 6 |
| With series of failures | 1000–1299 | 17 of 300 | 1 |
| Dates from the greatest sign; the calm before another incident preferred | 1300–1699 | 21 of 400 | 1 |
| The fixes in the next table, down to the restart | 2000–2699 | 29 of 700 | 6 |
| Two hangs told apart; "last seen" | 3000–3599 | 18 of 600 | 6 |
| **Final, on seeds that nothing was tuned on** | 500001–502000 | **83 of 2,000** | **18** |

## Wrong guesses

The first design took a rise in a culprit's series as a fact, and asked only whether latency was higher. But own time on the critical path also moves when another parallel call gets shorter, when the mix changes, and when an outage ends.

| Seen | Fix |
|---|---|
| A CPU's 0.8 ms "rose" after a disk's incident, and took that one's harm | The culprit must account for 15% of the harm, between the same two periods |
| On a real recording, a wait for a CPU after 2 s of calm dated the incident 10 s early | A culprit needs 5 s of calm, or half that if it is stark and no wait |
| That rule, at first for all kinds, lost the start of a real lock after 3 s of calm. A lesser culprit then told it, against a baseline inside it | The exception above, and no start of a rise in latency is a baseline |
| A pause that had always recurred was new in one minor culprit | A brief sign is dropped if latency had three such moments before |
| Refusals that are always there "ended" when everything failed, and so spoilt every baseline | Failures from the start spoil none, unless they are an outage |
| No calm at all was left, and a real sleep of 3 s vanished | Its own baseline is the last resort |
| One block with a culprit hid a restart's rise of 16 s that had none | A rise of which culprits cover under a fifth stands by itself |
| Rises and failures were paired before they were explained, and the pair fell apart if that rise was a repeat | They are paired afterwards, as wording |
| A hang at an untraced peer counted as a wait, and swallowed other incidents | It is that peer's time |

Two rules still need the explanation, and so stay in `inquiry.cc`: a finding is dropped if it is a blip, or if its explanation only repeats another's.

## Short baselines

A site whose edits are 1.4% of its requests and always slow was told as a rise for minutes, because its first 126 requests had none. A baseline with under ten requests beyond the percentile now needs the full bar on the count.

| Rule | Result, on 60 made-up sites asked six times each |
|---|---|
| Under three requests beyond | 6 alarms, all of one site whose first 420 had none. It stuck for two minutes |
| Under ten | 1 alarm, at the first ask. But two real recordings with 3.5 and 6.5 s of calm lost their incidents |
| Under ten, unless p90 rose too or the rise is thirtyfold | The same 1, and both recordings are told |

## What is left

**The aim is missed.** It was no hidden incident, no unchanged tier and at most 10 other faults in 2,000. The rate of broken stories fell only from 7.3% to 4.2%. The final seeds had 2,998 plain incidents and 13,379 verdicts, and were counted but not read.

| Fault | Stories | Seeds to begin with |
|---|--:|---|
| An incident is hidden | 18 | 500479, 500483 (slow); 500122, 501458 (hangs); 500038 (a cut time limit) |
| An unchanged tier is blamed | Up to 16 | 500269, 500489, 500374 |
| A wrong share of failures | 18 | 500009, 500106 |
| An incident where nothing changed | 3 | 500400, 500501, 500817 |
| Another incident is part of a baseline | 5 | 500465, 500721 |

In the tuning seeds these causes were seen, and are not mended:

- Hung requests have no series. They are counted once, at the range's end, under one culprit. So the younger of two hangs can be lost, and so can one just after another has ended. Open waits in the heads would mend that.
- The explanation is of the requests at a percentile, and does not know the incident's culprit. If a greater cause has those requests, the lesser incident is dropped as a repeat. It should be given the culprit, and choose the requests that it slowed.
- One culprit that comes twice within 10 s is one incident, and its lull can then be in another's baseline.
- Own time can rise long before any harm, as when a failing parallel call stops hiding it, and then dates the incident.

The checker of stories changed in two ways. A share of failures is now held to the exact period that the answer gives, where any of several would do before. And "last seen at" is held only to a harmed request near that time. That is a weaker claim than "ended at", and is made only below 1.5 harmed requests a second.

Of 134 recordings of the corpus and 61 of the suite, the first cause or the state changed in two. A Java lock on a starved machine became clearer. A Python lock there, which was called calm, is now found at its true time, but told as a wait for a CPU.

**Size is missed.** `inquiry.cc` went from 818 to about 410 lines, and `culprit_turns.cc` and `baselines.cc` are gone. But `detect` grew from 2,813 to about 3,650, since choosing periods is still about as much work, and the search of one series kept all its rules. Those that only part two faults on one curve, such as a rise's foot and its pulses, are the next to try without.

**Speed.** On four minutes of 60 simulated hosts with a lock, a bare `why` went from 28 to 19 ms of CPU (`stitch ui`, mean of 20), since it reads fewer summaries. The growth of heads, and a search of many endpoints, were not measured.
