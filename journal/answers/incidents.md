# Detection as a list of incidents

## The problem

0.3.0 chose a baseline in six ways, each with floors of its own, and gave one rise for each question. So it was wrong in the product's main case, and more often in a large fleet.

| Case | 0.3.0 | Now |
|---|---|---|
| A handler goes from 60 to 100 ms, and is asked about five minutes later | Calm | The sleep, "5 min ago" |
| A lock slows one cell of 18, in 1,800 simulated hosts | Calm | The lock and its host, at p99.9 |
| A lock ends, and two minutes later a disk is slow | The lock, as going on | The disk |
| A dead callee, a peer's 503s and a flood of 429s, 25 s apart | The first two in their callers, and the third calm | Three incidents, each with its culprit |

## What was chosen

`Detect` is a pure function from series to incidents. There is one rule for baselines: a rise is set against the last calm before it, in the shortest blocks that show both.
Blocks grow eightfold, with 160 of each length, so age decides only how exact the search is. Long blocks need two guards that short ones do not: a drift with no step, and
the same hour of yesterday, are no incident.

Hosts and edges got series of their own in the heads, at two buckets for each doubling. Summaries would not do, since each block of time would be a read from every stitcher.
One quick pass picks 16 that stand out, and those are tested with the chance of a false alarm shared among all.

| Calm fleet of 600 simulated hosts, one hour, 13 million requests, seed 77 | False |
|---|--:|
| `incidents`, searched window by window | 0 |
| A bare `why` as of each minute | 0 of 60 |

That was before the median was tested. With it, ten minutes of seed 78 had none either.

A "calm" fleet of 54 hosts at 300,000 events a second did get a rise. Its windows show that it is true: p99 stood near 21 ms for 19 s, against 16.5, while one gateway was short of CPU.

## What the first version got wrong

Its unit tests passed. Real servers on a machine at a load of 60 to 200 showed these, and each fix was tried by itself on the same recording unless the row says otherwise.

| Fault | Why | Fix, and what it gave |
|---|---|---|
| A slow resolver tripled every checkout for 15 s, and was noise | A sixth of the calm windows had one request as slow, and an earlier incident made such windows look bursty | The median vouches for the tail. It is found in both recordings that were tried; before, in neither |
| Every payment went from 91 to 131 ms, and it was calm | p99 went only from 131 to 147 ms. A bar of 1.5 times on the median missed it too | The median must gain what would matter at p99, and p90 must rise, or a mix that tips over would count. It is told as "p50 rose 39.6 ms" |
| "It has come 6 times", of a lock, a collection and a dropped index | Pauses were alike if they had like heights | Splitting where the last one has a plain cause of its own left 5 of 5 such verdicts wrong, as did walking back to the first such pause: a busy moment has no plain cause. So a pause must now show the *same* cause. That cleared 2 of the 5, and left the others with a stray time. Ranking a pause lower between its times let the present incident lead in the one case where it had not |
| A dead callee and a later peer's errors recurred | Failures were not compared at all | They need one culprit |
| Eight requests hung on a lock, and a 6 ms rise was told | A hang too small for p99 had no rank, and was taken for a part of any rise | It has a rank, and stays apart if its cause differs. Checked on a new live run |
| A rise was dated 4 s early | Usual slow requests came close together | The median dates it. The block of the onset must be left out of that comparison: with it, nothing changed |
| Idle workers' polls were a rise of 1.14 s | They do wait longer | No incident if another operation of that tier matches them one for one, in both periods, and fell. The slicer knows that the waker awaited a client, which would be the better fact, but hops do not carry it |
| An ended cause hid the present one, in one live run | Not recorded. One slow window in the last 10 s does it in a model, by making the rest look like a backlog that drains | Medians of windows are compared |
| `why` took four rounds of calls, and one more for each longer scale | Each scale was a read | All scales are one round, and the likely summaries another |

## What is left

New long polls are a hang. For a time, requests that only idled at an endpoint of which none had ended were not counted. That found 0 of 3 true hangs in `hang_in_an_heir`, and said calm. A timer that holds a poll and
one that holds a forgotten request have the same events, and a missed hang is worse. So they count again, and the verdict states the doubt.

A bare `why` on a live cluster of three with 600 hosts and six minutes of results took 0.12 s at the median of 50, with 78 ms of CPU, on that busy machine. The target is 0.1 s. The cluster was
67 s behind, and about two fifths of the CPU went to comparing names, mostly of late hosts. Those are now hashed. With ten minutes of results, no backlog and the load ended, it took 41 ms of CPU: 0.07 s at best and 0.12 s at the median of 49, at a load of 120.

Detection did not get shorter. Its pure part has 2,200 lines, and what reads series and ranks findings 1,250 more, against 2,340 for both in 0.3.0, which searched no hosts, edges or refusals.

Collections that slowed 8 of 30 windows were missed in a recording whose calm had such windows too. A gRPC stream that hangs after its head is still no hang.
