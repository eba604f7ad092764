# At three times capacity, nothing became final

**Found by** the checks of 0.4.0, once, and then by the new live script `overloaded_loses_a_zone`. The seal stood for 90 s, and live stitchers were marked down about fifteen times.

| Cause | Fix |
|---|---|
| Batches are taken and copied on the loop, which waits for no job. Credit ended only at 32 MiB unsliced | A stream gets none while a batch has waited 3 s for its slicer, or 10 s for a turn of memory |
| A starved stitcher's beats come seconds apart. Each false alarm moved streams, to be copied and sliced again | A node reports how late its own beats are while it is busy, and gets four times that. A paused one uses no CPU, and gets nothing |
| Steps ran into their deadlines, and began again | In arrears, busy nodes get eight times as long |
| The debt counted only what was sliced, so the cluster never saw that it was overloaded | It counts up to the slowest host that is not slowed |
| The lead left out hosts that waited for their own slicers, and skipped ahead. All of that was joined twice | A busy cluster waits for such hosts, and in arrears it does not skip |

A closed connection now ends any such allowance. So a stitcher that is killed while its heap overflows is replaced in 3 s again, and not 11.

`status` said that hosts held up the seal while they waited for their stitchers, and said `hosts` when no coordinator was heard. Both are mended.

**Cost.** Collectors spool sooner. Above half busy, fresh answers wait up to 3 s for a slow stitcher, and in arrears for as long as it takes.

**What is left.** With 0.04 cores for each stitcher, the seal still stood for over 85 s in one run, and live stitchers were marked down twice. On a machine with a load of 130, the two scripts took 45 s and over 45 s to catch up afterwards. So they are expected failures.

**Tests.** `Overload/FullCluster.*`, `Overload.AStitcherTakesNoMoreWhileItsSlicersLag`, `Silence.IsAllowedForWhileANodeIsStarvedAndNotAfterAPause`, `Overflow.DelaysNoTakeoverFromAStitcherThatWasKilled`, and the live scripts `busy_loses_*` and `overloaded_loses_*`.
