# Services, profiles, canaries and objectives

Tried as an on-call engineer would, stitch answered little between incidents, though it held the data. Options marked "on paper" were not built.

## Profiles

Sums give exact times for any range, but only of the critical path. They cannot tell what removing a cause gains, since a parallel call takes its place, nor which statement the requests at *one* percentile ran.
Graphs tell both, but a day of them cannot be read. So the times come from sums, and those two facts, as ratios, from up to 1,000 sampled graphs.

Each hop is played again, callees first: its own work takes what is left of it, and it cannot pass the end of a call. In an early form of `tests/test_everyday.py` a call of 300 ms ran beside one of 200 ms.
The critical path says 300 ms. In one run the replay said 102 ms, and in another the quickest request without that sleep gained 100 ms. The first version of that test compared two different times, and failed
twice on a busy machine, by 56 and 73 ms. It now mixes both kinds of request, and its calls are further apart, since in one busy run the shorter had most of the path.

On paper, the new *percentile* of the replayed requests would be the better figure. But at 80,000 requests a second the sample is one window, and a lock that is not in it would gain nothing. A ratio falls back to the cause's whole time, which is still a bound.

## Canaries

Whole requests through a host could be compared with the others (on paper). That fails where each request visits every shard, and hides a 2 ms difference in a request of 100 ms. So each hop becomes a request of its own.
The test for noise takes blocks of time, and a sample may have only two. Over the same time the hops are exchangeable, so both sides are cut into runs of equal length.

## Deploys

| Evidence | Why not, or why |
|---|---|
| New pids in a host's sums (on paper) | PostgreSQL forks for each connection, and many servers recycle workers |
| Every exec (on paper) | Each shell command would be one |
| The first hop that an exec'd program or its children serve | Chosen. One bit in one hop, and nothing in all others |

It gives the time at which the program first served, which is when it could begin to harm. The first version told of it in every comparison of a recording, since all hosts had just started. A start that the peers share is now left out.

## Counters

A counter of final windows alone stands still for up to 15 minutes while a host is late, which is just when a budget burns. One of provisional windows alone misses late data for good. So final windows are added once,
provisional ones anew in each scrape, and the greater of that and the last value is shown. Each stitcher starts at its own start: a total that came back slightly lower after a restart would be read as a reset, and count again in full.

## The map

dagre is Debian's and takes 85 kB. With 60 tiers and about 100 edges, its labels filled the gaps between columns and no arrow could be followed. Beyond 30 arrows there are now no labels, and a box lights up its own.

## Speed

On a live cluster of three with 600 hosts and six minutes of results, on a busy machine, `profile` took 0.18 s at the median of 34. With ten minutes and a load of 120, the medians of 11 were 0.04 s for `services`, 0.5 s for `profile` and `incidents`, and 1.2 s against peers (0.3 s at best).

Stitching a day of 600 hosts would take 13,500 s of CPU even at the lowest rate, judging by five minutes of it. So `stitch-lab repeat` copies twelve real minutes (600 requests/s) into a lone stitcher's past, with their lock incident every two hours.
Only those minutes have graphs, and there is one partition. The times are in [the manual](../../docs/performance.md#questions). What that day showed:

| Finding | Change | Gain |
|---|---|---|
| The heat map summed every host's row, and used none | It drops them first | 230 ms to 60 |
| Half of `profile` and of a comparison is unpacking the sample | Up to four threads | None on a full machine (450 ms against peers). With cores free it takes 270 ms; the old one was not timed there |
| The page of a comparison waited for the slowest requests and the fleet's incidents | It is shown first, and those fill in below | It took 1.5 s more than its answer (busy machine), and now 0.1 s (quiet cores) |
| `incidents` listed 1 of the 12, since blocks of 256 s hide a minute of one host | It looks again where a host hints at one | All 12, for about 0.3 s more |
| Half of `incidents` is two passes over the hosts' rows | Each long scale has a thread | 1.1 s to 0.85 s; `why` 0.57 to 0.37 |
| The same | A table of logarithms, no `memcmp`, and skipping empty buckets | 4% of the CPU, within the noise. Not kept |

`incidents` was then still at the limit, and over it on the page. The first one after a restart took 1.5 to 2 s, since each segment's index is rebuilt with a read for each block.
With [its closer looks on threads](size-and-speed-of-detection.md), the page took 1.47 s at a load of 62 on 32 cores, and 0.74 s at a load of 30. There the slowest of seven calls of the API, which began with the first after a restart, took 0.76 s.

## Against the servers' own logs

The payments estate ran with nginx's access log, PostgreSQL's log of durations, and timers around each step of the servlet. Log first, then stitch:

| Answer | Compared | Log | stitch |
|---|---|--:|--:|
| `services` | Requests at the edge; failed ones | 30,151; 126 | The same |
| | p99 of `POST /checkout` | 187 ms | 185 |
| `profile` | A slow function, at p90 | 53.05 ms | 52.98 |
| | A Java lock, at p95 | 148.7 ms | 145.8 |
| | A table's lock, at p90 (the whole call in the log) | 208.2 ms | 201.5 |
| | A statement with no index, at p50 | 76.2 ms | 75.0 |
| | In calm, payments and all below it (the log has the client's own work too) | 17.0 ms | 15.8 |
| Against peers | The canary's requests and p99; its peers' | 550, 90.1 ms; 1,098, 30.3 | 550, 90.7; 1,098, 30.9 |
| `incidents` | Five that were caused, 35 s apart | | All five, with their causes, to 2.5 s |
| Counters | Requests; failed; within 0.1 s | 11,367; 71; 11,166 | 11,367; 71; 11,164 |

Two things disagreed. lib/pq's 1,427 executions were 2,854 calls, since it prepares each in a round trip of its own. Hiding that round trip would have hidden a table's lock, which PostgreSQL takes while it parses.
So it is an operation of its own, `prepare ...`, and a second run had 736 of each, as the log did. And a DNS server with 2% of the time was "untraced peers", since sums forget what has under a 32nd. The sampled graphs now name such peers.

In that second run, two incidents only 8 s apart were listed as one, with both causes.
