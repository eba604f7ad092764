# A collector that started beside a silent stitcher lost its first second or two

**Found by** the outside check of clients' records: with one of three stitchers frozen, 14 of 14 starts had thousands of events `late`. 0.2.0 did the same. A killed stitcher refuses calls, and hid it.

**Cause.** The seal is about a second behind, and waits for no stream that has not asked. Three steps before the open could each wait for a timeout.

| Step | Waited | Now |
|---|---|---|
| Which cluster is this? | 1 s, unless most seeds answered | 50 ms, if one cluster has answered and names most seeds as its members. The full roll call still has the last word |
| The first measurement of its clock | 1 s, for all of three stitchers | 50 ms after the first confirmed time |
| The open | 0.5 s, if it went to the silent one | It goes to one that has just told the time |

**Wrong guess.** At first it was enough that the cluster had as many members as there were seeds. An outside check of this fix put a nearer stranger among the seeds. That got the open, and its seal waited for the stream.

**What is left.** If half of the seeds are silent, and they are not written as the stitchers advertise themselves, the first step still takes a second. An unconfirmed time still waits for the others, and a first open that is refused may then meet a silent stitcher. Collectors before 0.3.0 are as they were.

**Tests.** `Opens.BesideSilentStitchersComeBeforeTheSeal`, `Collector.SendsNothingToALargerStrangerThatOnlyAnswersSooner` and `clusters/start_beside_silent`.
