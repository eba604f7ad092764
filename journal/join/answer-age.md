# Where an answer's two seconds go

## The problem

At 611 hosts, the time from a request's end to its being in an answer was 1.97 to 2.08 s at p99, against a target of 2 s.
With etcd away, the simulation passed 2 s by up to 43 ms on 3 seeds of 30.

## The timeline

A throw-away patch logged when each stage had finished with each window. This is 608 simulated hosts on 32 two-core
stitchers on separate machines, over 150 windows, in ms after the window's end. A window's first request has waited 500 more.

| Stage | p50 | p90 | p99 |
|---|--:|--:|--:|
| The lookahead and the slicer's wait for quiet hops have passed | 650 | 650 | 650 |
| The last host's batch has arrived | 818 | 831 | |
| It is on two disks, and sliced | 844 | 857 | |
| The join begins | 853 | 872 | 997 |
| The join ends | 975 | 1,116 | 1,312 |
| Results are on two disks | 1,050 | 1,186 | 1,360 |
| The seal has moved | 1,055 | 1,190 | 1,365 |

We had thought that syncs and etcd made the tail. They add a steady 80 ms. The tail is one phase of the join: its first round took
16 ms at p50 and 309 at p99, while no other passed 75.

## The first round

Each time, one stitcher was waiting for a letter of the load, for about 90 or about 290 ms. That looks like TCP's probes for a lost
tail, after all stitchers have written to all at once. One run of 46 s each, in ms:

| Change | First round, p90 and p99 | Answered, p99 |
|---|--:|--:|
| None, in two runs | 29, 333; 117, 353 | 1,804; 1,900 |
| CUBIC in place of BBR, whose pacing we suspected | 249, 352 | 1,992 |
| A least retransmission timeout of 20 ms, not 200 | 77, 372 | 1,861 |
| Both | 265, 340 | 2,005 |
| Each stitcher starts its letters at a random peer | 114, 340 | 1,785 |

None helped, so none was kept. Nearly every retransmission was answered with a duplicate report (267 of 276), so our packets were
late and not lost. We take the cause to be the TCP tunnels that join these machines, which no option on our sockets reaches. That is
an inference: we had no other network to try.

Two ideas were not built. Cutting each collector's batch at the moment that it completes a window would save up to 100 ms, but would make all
hosts send within the same 50 ms. Showing a joined step before it is stored would save 80 ms, for a third state of a window.

## Without etcd

The preview began when the seal had stood still for 900 ms, which must be that long so as not to mistake a slightly late host for a fault. But
the coordinator knows more: it has a stored step, and etcd has not answered. It now previews after 250 ms of that (28bc0c2), and 60 seeds
of 60 stay under 2 s. This cannot feed itself as [the second join once did](../cluster/baseline-and-scale.md), since the wait does not include the join.

## Why not one second

A window's first request waits 500 ms for the window's end, 500 for the lookahead, 150 for the slicer and up to 150 for a batch. That is 1.3 s before the join begins, so fewer barriers cannot reach 1 s.
A lookahead of 100 ms would, but clocks may differ by 500 ms without changing a graph, and that promise is released. A preview with no lookahead is a second join of every window. Neither was built.
