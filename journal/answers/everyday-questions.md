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
A day of that fleet has not been timed.
