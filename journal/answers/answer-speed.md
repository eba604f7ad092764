# Rounds, not bytes

## The problem

On 31 stitchers with 420 hosts, `why` took 164 to 272 ms and `show` 84 to 100 ms, against targets of 250 and 100. We
expected the bytes of summaries to be the cost. They are not: one partition's roll-up is about 12 KB, so both periods
from 32 stitchers are under 1 MB. Reading the code showed the cause. Every call of `Results` surveyed all stitchers anew,
and again if the seal had moved meanwhile, and each such round waits for the slowest of them.

| Question | Rounds before | Now | How |
|---|--:|--:|---|
| `why` | 6 or more | 2 | One survey for the whole question; heads from the stitcher's own disk; both periods at once (c484380) |
| `show` of a final request | 3 to 4 | 1, ended by the first holder | No survey: a holder's own catalog says whether its block counts |
| The 8 slowest | 2 or more for each window that reached their bucket | 2 | Best first, by each head's longest latency (1b344d5) |

The old counts are read from the code. The new ones are held by `lab/sim/answers_test.cc`.

The survey stays for `why`, though a remembered one would do for finding the holders. It is also what makes a window
that one stitcher called final be final on the next one that is asked.

## Heads

With the rounds gone, a profile of `why` over 15 minutes had most of its time in 3,000 reads of one head each. Out of the
page cache those would be 3,000 seeks. A cache in memory would have helped every question but the first of an incident,
which is the one that matters. So roll-ups now carry heads: as runs, for the search for a rise, and as sums, for heat maps
and the slowest requests. On the answering stitcher and one other, the disk threads' CPU for one `why` went from 15 ms
to 2 (`perf record`, 8 stitchers, 120 hosts; other tracers made each system call dear). The heat map lost its limit of a day.

Searching coarser sums for the rise was set aside: the search counts windows, and its thresholds were set on them.

## Finding a request

At first every stitcher looked through both partitions that it holds. Then stored graphs lost their blocks and left
the page cache, so that one `show` would read and parse a whole window of the fleet twice over. A list of ids beside each
piece would still cost every stitcher a read. Instead the id ends in its root's shard, and only two stitchers read anything
(96cbb52). The shard is in the low bits, since the typical requests that are kept are those with the lowest hashes. It is only a
hint: a miss falls back to the survey.

## Starting the command

We meant to work on the command's start, where gRPC made a thread for each core. The new transport removed that first:
`stitch status` now takes 8 ms in all on a busy machine.

## Old against new

Both versions (3399cea and 96cbb52) ran `python3 -m lab.bench.history` at the same time on one machine, at a load of 100 to 190.
So the ratios mean more than the times. The new one also has the new transport. Medians in ms, of one run each:

| | `stitch why` | `stitch show` | Heat map | 8 slowest |
|---|---|---|---|---|
| 16 stitchers, 15 minutes | 394, 81 | 184, 25 | 160, 21 | 605, 52 |
| 3 stitchers, 6 hours | 215, 80 | 38, 10 | 298, 36 | 306, 9 |

## A page with no lines

A page of a list ended after 2 s only once it had a line. With an `--entry` that few requests pass, one page then read the whole range, and could
outlast the command's 30 s while it held one of the few turns for lists. We found that by reading, and did not time it. The time is now checked between reads,
and a page may be empty (247c681). `--slowest` has no pages, so with such an `--entry` it still reads its whole range in one call.

## Six hundred hosts

Three stitchers held 15 minutes of 600 hosts of `--shape lean --rate 250`, 1.35 M requests, and took in more while `python3 -m lab.bench.questions` ran. That is a fiftieth of the
requests of the real fleet. Other work kept the machine at a load of 50 to 90, so the worst of a few dozen tries is mostly the scheduler's. Milliseconds over HTTP, as median and worst:

| Over 15 minutes | Before | With larger rounds |
|---|---|---|
| `why` | 39, 57 | 49, 108 |
| `stitch why`, as a command | 59, 92 | 46, 184 |
| `why` beside 50 lists of 1,000 requests | 78, 154 | 71, 145 |
| `why --tier`, from sums | 61, 103 | 30, 114 |
| `why --host` | 1,364, 1,836 | 1,916, 2,269 |
| The 8 slowest through a host | 78, 101 | 76, 166 |
| The 8 slowest of a client | 1,151, 1,464 | 582, 781 |
| A trace id that no request has | 20, 43 | 19, 34 |

The page showed its verdict 0.33 to 0.59 s after a browser was sent to it. The asking stitcher spends about 4 ms of CPU on one `why`, so there was nothing to gain there.

`why --tier` had taken 8 s, on an earlier fill that was still going on, and at a real rate its 250,000 graphs would be six windows: too few to test anything. It now picks whole endpoints by the hops in their sums.
A search for a host that took 6 s during a fill had used only 0.7 s of CPU. The rest was one round for each window, so searches now read 8,192 requests a round. Only the search by client gained beyond the noise.

`why --host` did not gain from larger rounds, and misses its target. It unpacks and blames every request to find the one in a hundred that it wants. Searches by client do the same, so both grow with the
fleet's requests. The next step is to test the columns of hosts and clients on the stitcher that holds them, before anything is unpacked.
