# History costs by its incidents

**Problem.** Every window kept its summaries and its slowest 1% for 28 days. At 80,000 requests/s that is 8 TB. At 100 requests/s of a real estate, default disks lasted 2 to 3 days, since a summary of 50 requests is nearly as large as they are.
Yet what is asked of last month is which incidents there were, and why.

## Who decides what is kept

Both copies of a result must give the same bytes, and a verdict about an old incident should not change. Four designs were compared on paper.

| Design | Verdict |
|---|---|
| Delete the windows, and keep the roll-ups of 4 or 32 s that each holder has | The simplest. But a span that two holders or two eras share has no roll-up, each partition keeps a sum of its own, and a short incident drowns in 32 s |
| Each holder thins its series by a rule of its own, where latencies change | Both copies must decide alike, so the rule can see only one span, may use no floating point, and can never change. It would be a second detector, and miss what the first finds |
| Keep coarse sums only, and weigh their bands by the heads' exact histograms | It needs no detection. But failures, calls and open waits have no bands |
| One stitcher reads old results as a client does, and writes a new era (built) | It is made once and copied, so nothing need be deterministic. It can use the real detector, and merges the partitions. The seal swaps it in, so readers, repair and retention see just another era |

The last costs one stitcher about six `incidents` questions for each 256 s of history.

## What is kept

- **Every head,** and the sites of each 4 s. So detection reads the same series, and finds the same incidents. `windows` and digests stay too.
- **Sums between cuts.** The cuts are the ends of each incident and its baseline at p50, p99 and p99.9, a few more near its edges, and every 32 s. So the verdict is worked out from the same requests.
  Candidates that prove to be blips get cuts too, since it is their sums that show that.
- **Examples:** those that the verdicts name, what naming a lock's holder reads, the slowest between two cuts, and endpoints' slowest.

A sum counts with its first window, and callers widen their ranges first. We first meant to widen inside `Summarize`. But `TrafficSums` adds up adjacent ranges, and would have counted sums twice.

## Figures

`python3 -m lab.bench.thinning --parts 8` fills three stitchers with 34 minutes that have one lock incident. Both copies together, for a day:

| Load | Before | Thinned | `incidents` and `why` |
|---|--:|--:|---|
| 20 simulated hosts, 100 requests/s | 1,834 MB | 65 MB | The same words and times |
| 600 of them, 1,200 requests/s, where only one host's series shows the incident | 6,742 MB | 354 MB | The same |
| The suite's messy estate of real servers, live, 105 requests/s. Two runs of 11 minutes, each with a lock and with an incident that the busy machine made | 4,260 and 3,350 MB | 320 and 360 MB | The lock: the same. The other: the same cause and times, but see below |

In the first of those runs, "p99 rose 10.1 ms" became 6.31 ms. `incidents` over all 12 minutes searches longer blocks than the thinning did, and its baseline probably fell between cuts. So thinning now also searches 17 minutes around, and cuts 4 s to either side of a baseline's ends.
In the second run only one figure moved, from 17.4 to 17.5 ms. A range that no search foresaw is still widened, and says so.

So the real estate needs 4.3 + 27 × 0.36 = 14 GB for 28 days, where three default disks have at least 16, and took 119. The brief's load was not run for so long. Its first day takes 0.29 TB, by 40 bytes a request.
Thinned results hardly grow with requests, and even ten times those of the 600 hosts would make 0.4 TB in all.

## A day of 600 hosts

No fleet could be simulated for a day here: 34 minutes took six. So 256 s of 600 hosts were repeated behind `Results`, with each span's head and summary encoded as a roll-up has them. These are the asking stitcher's CPU times on a busy machine.

| Question about a day | At first, ms | Now |
|---|--:|--:|
| `why` and `incidents` | 680 | 530 |
| `profile` | 150 | 150 |
| `services` | 2 | 2 |
| A bare `why` with 28 days behind it | | 180 |

The first two read 4,000 heads of 22 MB, and spend nearly all on the hosts' series: 1.8 M cells. Their counts are now varints, and their lists are reserved. Decoding a row in place only moved the time to the next store, so it is the misses of 600 lists that grow at once.
A bare `why` misses its 0.1 s for the same reason, since it reads 160 blocks of each length. Those are final and the same for each question, so the next step is to keep their cells.

## What could go wrong

| Hazard | Defence |
|---|---|
| A holder is lost between the copy and the seal | The seal takes the era only in the epoch, and with the disks' conditions, in which it was stored. `Thinning.LosesNothingToAFaultAtAnyStep` cuts power or wipes a disk at ever later steps |
| A failed attempt is read | It has an id of its own, which no seal names |
| Thinning makes results young again, so they outlast `--keep-summaries` | The block carries its age, and not its date, so no wrong clock deletes it either |
| Lost windows stop it for ever | With every member live, it goes on behind them |
| A disk fills within a day | Results that are not thinned keep to between half and 85% of the room. So they are thinned early, where they used to be deleted |

## Left as it was

A verdict's example is the request with most of that cause, which need not be among the slowest 1%. Such a one goes with the other graphs after six hours, long before thinning could keep it. The slowest request between two cuts stands in.
