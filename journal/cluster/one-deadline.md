# One deadline for collectors that are not on the roster

**Problem.** The seal waits for the roster. A collector that has begun to trace, and has not yet opened its stream, loses its first events as `late`. Each way for that to happen had been given a timer,
which guessed from the seal's lag that someone might be on the way. One listened only if the seal was over 2 s behind, and so missed a quick restart. Another held up whichever seal came next, so its waits added up.

| Option | Why not, or why |
|---|---|
| Lower that threshold | The same guess, and the next case is just under it |
| Always seal some seconds later | Every final result and export pays for a rare case |
| Trace only once on the roster | An outage of the cluster would then be a hole, with no count at all |
| The collector says that it is coming, and each window has one deadline (chosen) | |

An open needs the cluster's id and time, and finding those is what took so long. So `ingest.expect` needs neither: it has the stream and its age, and goes to five seeds with no reply. A stranger that hears it only seals a few seconds later.
That also mends the start beside a silent seed with another name, with no setting. `--cluster-id` was the first plan for that case. It remains for those who never want a collector to move.

A collector that is cut off cannot announce itself, so the end of an outage still sets a deadline. But it now belongs to the windows of that outage, and not to the next seal. A later one cannot hold up earlier windows.

Real processes, on a machine with a load of 80 to 200:

| | 0.3.0 | Now |
|---|---|---|
| A collector starts, and the only stitcher is away for 0.5 to 0.8 s | 387 events late at the second try | None in 16 |
| The same for 3 s | | None in 16 |
| Two groups of hosts take turns to stall for 3.4 s: the oldest final results | 10.6 and 10.2 s | 8.2, 8.3 and 8.4 s |
| A start beside a silent stitcher, while cut off, or in an outage | | None late in 4, 4 and 1 |

The first row comes from listening after every start, whatever the lag, and the third from the deadline by window. They were not measured apart.
8.2 s is the stall, one wait as long as it, and the usual lag. The wait cannot be shorter, since TCP's retries are then that far apart.

**Cost.** A stitcher that starts or takes over the seal always listens for 2 to 5 s. A collector waits up to 250 ms for the roster before it traces. That is also what makes a death before the first batch count.

## Three ways that were left

First events were still `late` now and then. Each of these was found by reading, and then shown by a test in `Newcomers` before it was mended.

| Cause | Late | Mended by |
|---|---|---|
| With no live host to hold it, the seal read up to a window beyond the clock: when the last stream had just ended, or beside `replay --shift` | Up to a second | Every window has a deadline, 150 ms after its end. No live host passes it sooner, so a running fleet pays nothing |
| The first reading of the cluster's time lay unread for 900 ms, and dated the stream's start that much too early | Two or three windows | A first round that took over 150 ms is repeated, up to three times. Half the round trip would have been a guess that can err high |
| The announcement was passed on to the first member by id, while a starved one had handed the seal to the next | All until the open | Both ask `Coordinator` |
