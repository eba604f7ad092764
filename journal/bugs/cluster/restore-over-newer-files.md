# A cold copy that was put back over the data folders lost events with no count

Found by an outside check of operations: about 3,000 of 10,000 requests were missing from final windows, and `status` showed no loss.

**Cause.** `cp -a copy/. data/` replaces the file that remembers the latest seal, and leaves the newer logs. The streams went on from their newest checkpoints, so no sequence number showed a loss.
But the records from the restored seal up to there had been deleted, and those windows were sealed again as empty.

**Fix.** A checkpoint notes the seal at which it was stored. A stitcher that finds one ahead of etcd's seal refuses to start, and says to empty the folders first.
Passing over such checkpoints would have let it run, but a later start would take them up again, and the other logs and the results are a mix too.

**Cost.** A few bytes in each checkpoint. The restore must be done again.

**Test.** `Losses.ABackupThatIsPutBackOverNewerFilesIsRefused`.
