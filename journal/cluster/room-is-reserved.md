# Room is reserved

**Problem.** Four parts shared `--disk` by loans. The logs borrowed from results, unsealed results took the place of the oldest graphs, and the heap's overflow took what it liked. So a late host or an outage of etcd deleted stored results, and an overflow passed `--disk`. On a tmpfs it passed `--memory` instead.

**Decision.** The floors depend only on the stored bytes, their fixed share and their age.

| Part | Share of `--disk` | When it is full |
|---|--:|---|
| Logs | 40% | Collectors are slowed, from 24% on |
| Stored results | 45% | The oldest go |
| Previews | 7.5% | Their oldest graphs go, and then their oldest summaries |
| Residues, and steps that await the seal | 7.5% | Only the step at the seal is stored |

Loans let the logs wait twice as long on a disk that results had not filled yet. That mattered while a host was awaited without end. By the sizing table, 90 s of 600 hosts take 2.7 GB on each of 24 stitchers, and 24% of the default is 4.8.

## The heap's overflow has no share

The plan gave it one. But the live script `waiting_hops_spill` puts about 600 MB there with a `--disk` of 1 GB, and ends with every hop. A share of a tenth, or the logs' whole two fifths, would have stopped a stitcher that works today. So it takes the free room, counts with the logs for slowing collectors, and deletes nothing.

When no room is left, or the folder is on a tmpfs, the stitcher says so and stops. 0.5.0 went on and passed a limit. Waiting for memory is no option inside the allocator, whose lock the threads that could free some would need. Both scripts check that a restart with more has every event.

## What stays: one deletion for a refused write

With that removed, seed 98 of the random faults and 1 of 100 seeds of the new test stood for good. In seed 98 one checkpoint took 61 kB of a `--disk` of 524, and the logs must hold the old one while they write the new. No division of such a disk works, and collectors would lose new events where the oldest graphs would do. So that last resort stays, for a checkpoint of about a tenth of `--disk` or for other files in the folder. It no longer acts for room that the overflow has.

Its timer was also started again by each deletion, so a folder that was over its limit at the start never got its overdraft.

## The test

`Room.NoFaultDeletesStoredResultsBeforeTheirShareIsFullOrPassesTheDisk` runs lasting troubles on disks of 768 kB. It watches the files and the seals from outside, and lets a floor rise only if some stitcher's stored files fill their share, or its disk is too small in that way. Seeds 1,001 to 2,000 passed, on a build from before supplements.

## Not done

A drain that does not fit is not refused. Every cluster that keeps results by room is full, so that would refuse every drain. The copies of a stitcher that has left still push out the oldest results.
