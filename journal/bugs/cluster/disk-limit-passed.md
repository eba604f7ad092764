# A folder passed `--disk` when checkpoints and residues were large beside it

Found by the simulation: 7 of 655 seeds on 512 KB passed it, by up to 44 KB. The check had been given 64 KB of slack instead of a fix.

**Cause.** The budgets are shares, learnt after each write. A checkpoint or a residue cannot be divided, and the step that the seal waits for was never refused. At a tenth of the disk apiece,
five streams' checkpoints and two residues fill it. Real ones are as large beside the least `--disk`.

**Fix.** `LimitedDisk` fails any write that would pass the limit. After 3 s of refusals the oldest results give way, by just what is lacking. If all of them would be too few, the coordinator drops what is pending after 20 s, since the logs still have its records. Failing that, the stitcher waits
for a larger `--disk`, and says so each minute. The heap's overflow file cannot be refused, so it lowers the results' allowance as another program's files do, and is counted in `disk_bytes`.

**Wrong guess.** The refusal alone: 3 of those 7 seeds then never sealed again, since only a seal frees space. And deleting the provisional caches in place of what is pending: in seed 6458 it was its residues that filled the disk.

**Cost.** A lock for each write. A node at its limit counts as failing for some seconds, and loses history where it used to take more room. An overflow of over a quarter of `--disk` can still pass it for the
minutes until results have given way.

**A limit that cannot be met.** At first it was raised after a minute, for good. A seed on 320 KB shows that nothing else can give way: four checkpoints take 218 KB, two residues 87 KB, and the next checkpoint needs 56 KB. So either
the limit or progress must go. The limit is often the volume's size, the wait loses nothing until spools are full, and the log says what to do, so the limit is now kept. A folder that starts over it, after `--disk` was lowered or an
upgrade, is the exception: it would never get below it otherwise.

**Test.** `RandomFaults.BreakNoPromise` has no slack any more. `BadDisks.AtTheLimitOldResultsGiveWayToWhatNoBudgetForesaw`, `AtTheLimitWhatIsPendingGivesWayToTheSeal`,
`ALimitThatLeavesNoRoomToSealIsKeptAllTheSame` and `AFolderThatIsOverItsLimitAtTheStartStillSeals`.

One of those seeds showed a flaw of the checker. A window with no event has an empty head if a draft left something in it, and none in a clean run. Both now count as the digest 0.
