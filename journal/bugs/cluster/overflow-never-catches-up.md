# A stitcher whose heap overflowed never caught up

**Found by** the last check of 0.4.0 (K76), and again by the outside check of known bugs. It is mended in part.

**What holds the memory.** On one stitcher with 4G:

| Load | Peak | CPU | Where its faults are at 64M |
|---|--:|--:|---|
| One host of 10,000 threads, as in `cap`, for 60 s | 197 MB | 5 s | Four fifths in the slicer's sweeps of threads, sockets and open hops |
| `waiting_hops_spill` | 729 MB | 8 s | Slicers' open calls, which each window lists again, the linker's index of them, and copies |
| `throng` | 1,513 MB | 72 s | Both |

The heap has 26 MB. None of this is a backlog, so slowing collectors does not shrink it.

**Causes and fixes.**

- Over half of all CPU went to threads that had nothing to do. A checkup's signal interrupted their sleep, waking set the next alarm, and that interrupted the next sleep. `AtRest::Sleep` now goes back to sleep without waking.
- Each new page of the file took a major fault. They are now written as zeros, 64 KB at a time.
- The slicer's sweeps stored values that were there already, and each such page took a second fault. A large table's entries are now also allocated side by side.
- The 26 MB stayed with whichever pages came first, and left about 8 MB for the file's pages in use. Once the file is twice that large, freed pages go to those.

The last two took the first load from 38 to 22 CPU-seconds, and the second from 33 to 23, in single runs with an earlier threshold. The outside check's script and `waiting_hops_spill` now settle.

**What is left.** The four rounds still fell behind, on a machine with a load average of 40 to 90. Every window reads all open calls and all waiting hops, and each 64 KB of them costs a fault. That needs a slicer and a linker that touch only what has changed.

The overflow is as large as before. So on a tmpfs it still passes `--memory` (K2), and with little room `--disk` (K102, `disks/overflow_passes_disk`). State that is larger than both limits has no place: the other choices are to stop for good or to lose requests.

**Wrong guess.** An earlier profile had shown the idle threads, and their timer was made rarer. But each signal caused the next, whatever the period.

**Tests.** `Cap.ThreadsThatSleepAreLeftAloneWhileTheHeapOverflows` and `tests/live/disks/waiting_hops_spill.py`.
