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

## The heap's overflow has a share, but no ceiling

The plan gave it one. But the live script `waiting_hops_spill` puts about 600 MB there with a `--disk` of 1 GB, and ends with every hop. A share of a tenth, or the logs' whole two fifths, would have stopped a stitcher that works today. So a twentieth is kept for it, which no write that can wait may take. Beyond that it takes the free room, counts with the logs for slowing collectors, and deletes nothing.

When no room is left, or the folder is on a tmpfs, something must give. 0.5.0 passed a limit.

| Option | Verdict |
|---|---|
| Stop the stitcher | The first form. A shortage of a second ended it, and its work then ended the next |
| Wait inside the allocator | Its lock is held there, so nobody could free anything |
| Throw from `new`, and fail the job | Abseil's tables set their capacity before they allocate, and are corrupt after a throw |
| Wait in the handler of `new` (chosen) | tcmalloc has a limit of its own, and calls the handler with no lock held |

The last eighth of the memory is lent by the megabyte: freely to the loop, and twice to each worker. So the job that outgrew the heap waits, while the stitcher keeps its place and its logs. It goes on by itself when room comes. If none can, the operator must give more, and questions that need that core wait too.

Where a thread may not count its page faults, only timers watch the mapped overflow. We tried a margin of 22 MB there in place of 8, at 64M. The round `cap` then peaked at 99 to 141 MB on an overloaded machine, so it was taken out. A timer that is 12 ms late lets a thread map 90 MB, and no margin covers that. Those pages are the kernel's cache, so a container's own limit takes them back.

## The history file

It belonged to no share, so full logs passed theirs by its size: 12 kB of 820 in the test that showed it, and megabytes with thousands of hosts. It counts with the logs, since it too grows with the hosts, and since a full share there only slows collectors. In the results' share it would have deleted graphs. No write to it is ever refused, because only a seal frees room.

## What stays: one deletion for a refused write

With that removed, seed 98 of the random faults and 1 of 100 seeds of the new test stood for good. In seed 98 one checkpoint took 61 kB of a `--disk` of 524, and the logs must hold the old one while they write the new. No division of such a disk works, and collectors would lose new events where the oldest graphs would do. So that last resort stays, for a checkpoint of about a tenth of `--disk` or for other files in the folder. It no longer acts for room that the overflow has.

Its timer was also started again by each deletion, so a folder that was over its limit at the start never got its overdraft.

## The test

`Room.NoFaultDeletesStoredResultsBeforeTheirShareIsFullOrPassesTheDisk` runs lasting troubles on disks of 768 kB. It watches the files and the seals from outside, and lets a floor rise only if some stitcher's stored files fill their share, or its disk is too small in that way. Seeds 1,001 to 2,000 passed, on a build from before supplements.

## A stitcher that leaves

Its copies used to push out the oldest results: at once for a drain, and ten minutes after `drain --force`. Refusing such a drain would refuse every one on a cluster that keeps results by room. Keeping a stitcher's worth of room free would cost three stitchers a third of their history, always. So the copies wait for room, as those of a stitcher that is down always did. The leaver takes nothing new, and goes when another is added or its results expire. `--delete-oldest` is the operator's order to do as before.
