# A collector that started beside a silent stitcher lost its first second or two

**Found by** the outside check of clients' records: with one of three stitchers frozen, 14 of 14 starts had thousands of events `late`. 0.2.0 did the same. A killed stitcher refuses calls, and hid it.

**Cause.** The seal is about a second behind, and waits for no stream that has not asked. Three steps before the open could each wait for a timeout.

| Step | Waited | Now |
|---|---|---|
| Which cluster is this? | 1 s, unless most seeds answered | 50 ms, if one cluster has answered and has members enough for all seeds. The full roll call still has the last word |
| The first measurement of its clock | 1 s, for all of three stitchers | 50 ms after the first confirmed time |
| The open | 0.5 s, if it went to the silent one | It goes to one that has just told the time |

**Cost.** If a seed is another cluster's, and answers over 50 ms before the right ones, it can get a new collector's first second.

**What is left.** An unconfirmed time still waits for the others, and a first open that is refused may then meet a silent stitcher. Collectors before 0.3.0 are as they were.

**Tests.** `Opens.BesideSilentStitchersComeBeforeTheSeal`, `Collector.LeavesALargerStrangerThatOnlyAnsweredSooner` and `clusters/start_beside_silent`.
