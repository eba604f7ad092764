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

When all quotas fall at once from many cores to a fifth of one, the first stitchers to notice take themselves for starved, since the others' beats are older. The mark lasts under a second, but streams have moved by then. Waiting for newer beats would delay the relief of a stitcher that really has next to nothing. Four of the scripts below begin that way.
