# Answers' age on busy stitchers

**Problem.** Nine stitchers with 54 hosts of 300,000 events/s, each under a quota of about 0.2 cores that the load fills to 70%, gave calm answers 3.8 s old at p99. After one died they were 35 s old. The targets are 2 and 3 s.

**Result.** Most faults no longer end in collapse, but **every target under such load is still missed**.

All runs had ten cores of a 32-core VM whose other cores were at a load of 10 to 110. The same traffic took 55 to 91% of a quota within one run, which is more than the room that a fault leaves. Each figure is one run.

## Where a window's time went

Typical seconds after the window's end, from a throw-away log of each stage. An answer is up to 0.5 s older, plus the time to ask.

| | Sliced | Pushed | Linked | Assembled | Stored | Age, p99 |
|---|--:|--:|--:|--:|--:|--:|
| No quota | 0.77 | 0.78 | 0.80 | 0.84 | 0.87 | |
| 70% of a quota | 1.2 | 1.35 | 1.7 | 2.1 | 2.4 | 3.8 |
| With threads that follow the quota, and tasks of 450 KB | 0.85 | 0.88 | 0.98 | 1.08 | 1.18 | 2.3 |

Later calm stretches gave 2.8 to 5.9 s, so that 2.3 was a good run.

| Cause | Change | By itself |
|---|---|---|
| Eight threads overdrew the quota, and the loop stood still. Questions and repairs were owed a part of a *core*, which was most of the quota | The loop reads its quota each second, and threads and shares follow it | None seen: 7.7 s beside a second run |
| Two tasks of up to 2 MiB took 400 ms, and seven nodes had none | A fresh window has a task for each partition, of 384 KiB or more | 3.5 s against that 7.7, side by side. Its cost in CPU and disk was not measured |
| A step that took over 2 s asked a moved stream's new owner for hops, which ended the era | It asks the one that pushed them, for 6 s, or 30 in a repair | Not measured apart |
| A stream that was taken over replayed at the lowest rank, at twice real time | It takes turns with fresh jobs | The same |
| Each skip ahead took so long that another followed | The next needs twice the lag | The same |
| A late host was given a second however slow the steps | Down to half | All so far: 35 s after a death became 5.0 and 7.2 |
| Six short passes of a step each waited behind slicing | They run on the loop | 4.7 s, within the noise |
| Half a second's deadline ended eras whose steps took a second | Twice the recent steps' time | 3.9 and 5.0 s |
| One busy linker repairs at about real time | A long repair has four times the linkers, three steps under way, and rounds that do not yield | Unclear: `hosts_cut_off` ended 66 s behind against 62, on a slower machine |

**Tried and dropped.** Slicing a returning host's backlog at eight times real time, not three: `catch_up` ended 92 s behind against 82.

## The scripts

A is `429ed8b4`, B adds the deadline and the repair's 30 s, and C the roll of the seal. None has the gentler balancer of `13acefcf` and its neighbours.

| Script | Build | | Answers at p99, s | Before | Final lag at the end, s | Also |
|---|---|---|--:|--:|--:|---|
| `dead_host` | A | Pass | 1.5 | | | |
| `join_messages` | A | Pass | | | | 13 and 17 messages |
| `light_hosts` | A | Pass | Under 2 | | | 3.0 cores |
| `lost_copies_invent_requests` | A | Pass | | | | 1.01 times |
| `one_deaf_stitcher` | C | Pass | 1.5 at most | | | One marked down |
| `one_death_asks_all` | A | Pass | | | | 6 messages |
| `cost_by_size` | A | Fail | 1.5 | | | Just over 1.0% of a core each |
| `slow_planner` | A | Fail | 5.7 | 6.5 | | None marked down |
| `catch_up` | B | Fail | 3.4 at most | | 82 | |
| `stitcher_dies` | C | Fail | 5.0 | 34.6 | 28 | |
| `hosts_cut_off` | B | Fail | 4.7 | 13.0 | 100 | |
| `straggler` | B | Fail | 12.3 | 9.7 | 46 | |
| `noisy_neighbour` | C | Fail | 11.0 | 11.6 | 29 | 63 s on B: see [the roll](../bugs/join/host-behind-from-the-start.md) |
| `zone_lost` | C | Fail | 31.9 | | 55 | One `why` of six questions timed out. 7.8 s just before A |
| `questions_under_load` | B | Fail | 5.3 | 26.4 | | `why --host` takes 9.9 s |

No script that audits lost an event or changed a final window. Compilers may have shared the cores in the first runs of `stitcher_dies` and `straggler`.

## What is left

- A repair joins whole windows again, and gained 0.4 to 1.3 s a second. To be final within 60 s it must rebuild only the requests that changed.
- The balancer leaves nodes with 8 or 9 streams beside others with 6. Those stay late, so every window needs a repair.
- A straggler is relieved only after several seconds, and each step waits for it until then.
- `why --host` opens graphs, and has no sums of its own.
- The heap's overflow file stays. One host or one window can still need more than `--memory`, which is an open bug with a failing test. Without the file that stitcher would be killed, and again on each replay.
