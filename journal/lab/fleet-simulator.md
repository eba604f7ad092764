# The fleet simulator

## The problem

Scale targets need 180 M events/s with a truth to check against, from a few cores. A simulator that
is easier than real hosts would make every figure from it worthless.

## Design

One thread runs a discrete-event simulation of what couples hosts and threads: connections, event
loops, pools and locks. That is about a tenth of the events. The rest, between those marks, concern
one thread only, and are drawn afterwards for all hosts in parallel.

We first meant to let several machines share one fleet, each repeating the whole simulation and
rendering only its own hosts. On paper the repeated part came to 6 M steps a second at 600 hosts,
close to a whole core, with no way to speed it up. So a large run is several independent fleets
(`--prefix`), each connected any-to-any within itself. The join hashes connections to partitions,
so it cannot profit from that.

## What failed

The first version passed its own tests and was too easy. Events inside a hop were 1.4 us apart, so a
host seldom had two threads running at once. A recording of nginx and the payments application
showed it:

| Input | Thread changes between events | Gap p50, p90 (ns) | Bytes/event |
|---|--:|--:|--:|
| First simulator, fleet shape | 33% | 768, 2,048 | 1.34 |
| Real, five hosts at 100,000 to 170,000 events/s | 47 to 68% | 3,584 to 4,864; 12,032 to 22,016 | 1.67 to 1.86 |
| Corrected simulator, fleet shape | 70% | 1,536, 5,888 | 1.72 |

The correction gave each thread the recorded pace, 7 us between events. A gateway then needs eight
event loops to carry its load, as a real one would. The gaps are still shorter than the recorded
ones because a simulated host emits twice as many events.

The mix cannot match. Half of the recorded events touch a socket, since a recorded hop has about 25
events; a hop of 205, as the fleet shape asks for, has 5%. The lean shape and the real recordings
are in the benchmark for that reason.

## Its own cost

It takes about 60 ns of CPU an event, of which the batch encoder is some 40%. Building events in
place and sorting them in two passes gave the same bytes in 4.8 and 4.4 s, against 5.5 and 4.6 s, for
72 M events on a busy machine. That is close to the noise.
