# After a restore, the events of a collector that was killed since the copy had no number

**Found by** an outside check of the fix for [closed streams](restore-loses-closed-streams.md), and the next outside check of operations.

**How it showed.** `audit` was balanced and counted no loss, or one `unclean_end`, in four cases.

| Since the copy, a collector | Cause | Fix |
|---|---|---|
| Was killed and succeeded | Only a last batch made a receipt | The reply to the successor's account is one |
| Was killed, with no successor before the restore, as when a whole site loses power | A healthy collector noted nothing | It renames its receipt once a second. The successor shows it once it has ended that stream |
| Was restarted over 16 times | Only so many receipts were kept, to fit into one call | 256 are, and are shown 16 at a time |
| Of 0.1.0 or 0.2.0 began its stream, and runs on | It does not say which cluster has its earlier batches | This one is taken to, if the batch that waits was made after its first open, and between the seal that the stitcher found and its start |

A receipt of a stream that did not close counts as an account does. So if it came from a clone, the original's return takes its death back, and goes on from its mark.

**Options.** The `.count` file could have been kept up to date instead. But it is synced, and it decides where a successor resumes. For old collectors, trusting every stream that opens in the middle would have
unbalanced the audit of each rebuilt cluster for good.

**Wrong guess.** At first the seal played no part. An outside check of this fix moved an old collector from a dead cluster to one that had just restarted, which then counted a loss. That still happens if the second
sealed nothing between the death and its restart: it then looks just like one that was put back.

**What is left.** A kill leaves out the last second, and a power cut what the file system had not committed. A collector before 0.3.0 leaves no receipt when it ends.

**Cost.** Each collector renames one empty file a second, with no sync, where it used to change nothing. A spool keeps up to 256 empty files, and a start makes a call for each 16.

**Tests.** In `Losses`: `OfAStreamThatWasKilledSinceTheBackupHaveANumber`, `OfAKilledStreamAreTheSameAfterARestore`, `OfAStreamThatHasNoHeirUntilTheRestoreHaveANumber`, `TheReceiptOfACloneCountsNothingTwice`,
`ARestoreCountsMoreClosedStreamsThanFitIntoACall` and `SoIsTheRunningStreamOfAnOldCollectorUnlessItComesFromElsewhere`. Also `NorIsItIfThisClusterWasSealingWhenItsOwnWentAway` and `clusters/restore_misses_streams`.

Three tests changed. `Shipping.AHealthyCollectorSpoolsNoBatch` forbade every change to the disk, and now allows that rename. Two had passed by the luck of their seeds:
`ABackupThatIsPutBackOverNewerFilesIsRefused` had no newer file unless the stitchers restarted, and `TheSealWaitsForAnOriginalWhoseCloneHasItsName` could have a batch still on its way.
