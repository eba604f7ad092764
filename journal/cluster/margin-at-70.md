# Margin at 70% busy

**Problem.** After [the last round of tuning](fresh-at-70.md), three simulated drills sat on their limits, and unrelated commits flipped them. Other seeds showed that the gate's seed was a lucky one: after a death, final results were current again within 60 s in one seed of six.

With one of six stitchers dead, 13 points of CPU are spare, and a preview takes 6 of them. So any waste of three points decides whether the exact lane gains on the clock.

## What each change gave

The figures are seconds until results were final again, in the drills with `STITCH_SEED` from 1 to 6. "No" is not within the 70 or 100 s that a drill watches. Each row includes those above it. The check of the calm load was off, since it stops one seed at 73%.

| Seen | Change | A stitcher dies | A sixth of the hosts return |
|---|---|---|---|
| | Before | 57, no, 69, no, no, 70 | 96, 97, 77, 75, 81, 79 |
| On spare time a step takes 3 to 5 s, so the lane stayed just too far behind to earn the rank of fresh work. The preview then never stopped | A step has that rank once the lane has *begun* on all but the last three windows | 42, no, 22, 60, no, no | 96, 96, 77, 75, 81, 79 |
| While the seal waited for an heir's slicing, all other streams spilled as if a host were late. That took 3.7 points | A stream that the cluster keeps back is no late host | 44, 60, 16, 50, 52, no | no, 92, 75, 76, 78, 77 |
| A linker's node was full for 25 s beside others at 85%, since its share was an average of 20 s. A factor of 2.4 made up for that later | Linking counts within 5 s, at 1.8 times its jobs. The table of costs says 1.6 to 1.7 | 21, 33, 23, 34, 35, 49 | 89, 81, 70, 64, 77, 64 |
| Just after the lane took over, answers were 3.5 s old in one seed. The hosts were a second late, and a busy cluster waited a second more | That wait ends 1.5 s behind the clock | The same, and 2.8 s | The same |
| | Unrelated commits | 25, 44, 22, 63, 30, 42 | Not run |
| See the next section | A stream under 2 s behind goes before the long backlogs | 28, 65, 28, 37, 41, 42 | 87, 92, 91, 70, 74, 77 |

At three times capacity the seal now stands for 7.0 to 8.2 s in those seeds, and 80 to 85% is stored. Before, four seeds had 7.9 to 8.6 s and 82 to 84%.

The price: a lane that catches up takes over from the preview on a nearly full cluster. So answers after a death are 2.4 to 2.9 s old at p99, where seeds that never caught up had 2.0 to 2.2.

Returning hosts still miss 60 s. By the table of costs, they would take about 62 s with no CPU ever idle.

## Previews lacked a third of the hosts

On real processes, answers were 4.6 s old just after a death, and the simulator did not show it. A line for each window did: previews came in time, but lacked up to 24 of 48 hosts, and so had under 60% of the requests.

A death stops the streams that it *followed* too, for the second that it takes to notice. They were then a backlog, in which the oldest goes first, so they waited behind the inherited streams.

| Goes first if behind by under | Hosts that previews lacked of windows from 2 s after the death on, in three runs | Simulated death: final again |
|---|---|---|
| No such rule | 6 to 13; 4 to 20; 5 to 24 | 25, 44, 22, 63, 30, 42 |
| **2 s** | 5 to 10; 2 to 6; 1 to 11 | 28, 65, 28, 37, 41, 42 |
| 3 s | 1 to 6; 1 to 6; 2 to 6 | 32, 52, 53, 49, 45, 70, before the unrelated commits |

For the first 2.5 s a third of the hosts is still missing. Marking a stitcher down as soon as it refuses connections would shorten that. It was not tried.

## A starved stitcher kept its streams

These changes made `SickNode.OneThatIsShortOfCpu...` fail. It had failed with 7 of 16 seeds before them. A stitcher halves its estimate of its cores after 3 s of waiting jobs, and one quick job started those 3 s again. That guards against taking a stall for starvation, so it now applies only until the stitcher is marked. Three of the 16 seeds still fail.

## Tried and dropped

| Idea | Result |
|---|---|
| Give the rank of fresh work from 10 windows behind, not 5 | A death: 48, 26 and 64 s in three seeds, against 42, 22 and 60 for the rule above |
| Count linking at once and keep the factor of 2.4 | Returning hosts: 65 to 87 s. But after a death the linkers shed too much, and five seeds of six never caught up |
| Reset that average when a node begins to link | No clear gain, and two of six runs never caught up |
| Move no stream to any node with a backlog, and let records wait twice as long | Within the noise |

## Not mended

When all quotas fall at once from many cores to a fifth of one, the first stitchers to notice take themselves for starved, since the others' beats are older. The mark lasts under a second, but streams have moved by then. Waiting for newer beats would delay the relief of a stitcher that really has next to nothing. Several of the scripts below begin that way.

## Real processes

The scripts are those of the studies, with their own limits. The generator had three times their threads, which changes no batch: with fewer it could not keep up with the clock.

Three runs of each build took turns on an otherwise idle machine of 32 cores, five scripts at a time, at a load of 12 to 25. The figures are the age of answers at p99, and then the time until results were final again, in seconds.

| Script | Limits | Before (42c2e827) | After (3a9047ce) |
|---|---|---|---|
| One of six stitchers dies | 3; 60 | 3.1, 4.9, 2.1; no, 23, 0 | **2.5, 2.4, 2.3; 16, 12, 19** |
| One of nine dies | 3 | 2.2, 2.2, 2.4 | **2.3, 2.8, 2.4** |
| A sixth of the hosts return | 3; 60 | 2.8, 2.1, 2.3; 100, 43, 45 | 2.3, 2.1, 2.5; 67, 50, 79 |
| One runs at half speed | 3 | 3.1, 3.1, 3.2 | 3.6, 3.2, 3.3 |
| A zone is lost | 3 in its code, 5 in its words | 4.3, 4.5, 5.0 | 3.9, 2.6, 3.1 |
| Twenty users ask | 2 | 4.0, 3.7, 4.1 | 3.7, 4.3, 4.0 |

So deaths gained, and returning hosts and the slow stitcher did not. They may have lost a little.

All twelve scripts also ran three times with these changes on a shared machine, at a load of 80 to 200. There the cost of the same work changes after the quotas are set.

| Script | Passed | Figures |
|---|--:|---|
| Hosts vanish | 3 | Answers 1.7 to 1.8 s, exports up to 54 s old, and the lock in 45 of 45 verdicts |
| Dead hosts pile up | 3 | Answers 2.5 to 2.8 s, and 1.3 to 1.4 times the CPU at the end |
| Three times capacity | 3 | 91, 118 and 83% stored, and the seal stood for 6 to 7 s |
| A sixth of the hosts return | 2 | 3.6, 2.4 and 2.3 s; no, 45 and 39 s |
| The same on nine stitchers | 2 | 2.9, 2.8 and 5.5 s |
| One of six dies | 1 | Void, 2.3 and 4.5 s; 7 and 50 s |
| A host is always late | 1 | 4.0, 2.3 and 1.9 s; 1.08, 1.18 and 0.94 times the CPU |
| One of nine dies | 0 | 10.9, 3.9 and 3.1 s |
| Half speed | 0 | 3.7, 4.1 and 4.1 s |
| A zone is lost | 0 | 5.2, 4.3 and 4.5 s |
| Twenty users | 0 | 6.7, 5.3 and 5.0 s |
| `catch_up` | 0 | Answers up to 28, 13 and 23 s old, and final results 34, 65 and 62 s at the end. Not traced |

`make drills` ran once there. `hosts_vanish`, `zone_lost` and `three_times_capacity` held, and three were void. `many_questions` had answers 4.6 s old. `hosts_return` missed the lock in 10 of 26 verdicts. The three that were kept named the wait for one ledger and said that all of the rise may be on late hosts, so we take it that the drill cuts off the host with the lock.

## Hosts die for most of an hour

Three stitchers had 102 hosts, of which one died every 45 s, and an export followed. A control had no deaths.

| Minute | 8 | 20 | 32 | 44 |
|---|--:|--:|--:|--:|
| The export's greatest age, s | 96 | 93 | 94 | 94 |
| Largest stitcher, MB | 120 | 141 | 143 | 147 |
| The same with no deaths | 106 | 139 | 143 | 145 |
| Cores | 0.15 | 0.18 | 0.19 | 0.25 |
| The same before these changes | 0.27 | 0.21 | 0.17 | 0.17 |
| The same with no deaths | 0.24 | 0.20 | 0.15 | 0.15 |

Memory grows as much with no deaths, so they are not its cause. CPU follows the machine's load, and rose in one run and fell in the other. The run lasted 48 minutes.

The run before these changes ended after 45: all three stitchers crashed in one second, on a quantile of nothing that afa2418b has mended. Every stitcher searches the same results for incidents, so any crash in that search ends them all.

## Seeds and the witness

Before these changes, 7,000 fresh seeds broke no promise, nor did 300 with `--late` and 200 with `--lasting`. After them, the same numbers of those two passed, and 2,999 of 3,000 plain ones. Seed 100253, which failed on 98c48d61, passes on 42c2e827. That failure was not traced.

Seed 802985 found two stitchers with different summaries of the same final windows. A roll-up adds a window's pieces one by one. When no stitcher holds a whole range, as during a repair, each window's pieces were added up first, and light causes were then folded differently: 22 bytes of 7,161. The stitcher that asks now fetches a lone window's pieces, and adds them one by one too.

The witness ran once on 42c2e827. `cap` and `rush` passed. `crowd` and `throng` did not finish in time: with 64 MB of memory, `crowd` had 1.4 GB of heap on disk. `plague` had a vague first cause in 3 of 29 verdicts, and broke nothing else. All three were about the seconds in which one stitcher of four was wiped, one dead and one half cut off, and each said that hosts were missing. A preview is not revised, and the exact lane was waiting for dead hosts.

## The size of the code

`src/cluster` has 28,300 lines, and 0.5.0 had 26,100. A search for functions, members and fields that nothing uses found none. Rebuilding a lost etcd, stored incidents and retiring many hosts are about 1,300 of the new lines. What serves only running collectors of 0.3.0 is a few dozen lines, and stays.

The table of a stream's life replaced the four booleans that were states. Their `old_` fields are read only from stored data. Eight others are facts about how a stream was opened or who ran beside it, and combine freely with its stage. One, `regaining`, is a state of its copies.
