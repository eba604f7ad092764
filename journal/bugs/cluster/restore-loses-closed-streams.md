# After a restore, the events of a stream that had closed since were lost with no number

Found by an outside check of operations. Such a stream was one `unclean_end`, or nothing if it had also begun after the copy.

**Cause.** Only a running stream's higher sequence number showed what a restore had taken away. A clean stop left the spool empty, so nothing outside the stitchers' disks knew of that stream.

**Fix.** A stream that is acknowledged to its end leaves a receipt: an empty file, with the counts in its name. A collector shows the latest 16 to the cluster, which counts what it lacks as `copies_lost`
and moves its mark, so a repeat adds nothing. Receipts of another cluster, or older than the marks that were forgotten, count nothing.

**Wrong guess.** That collectors would have to ask again and again, since they cannot know of a restore. One that started after the copy is unknown to the restored cluster, and gets a new tenure. One that started before has no later receipts.

**What is left.** The number needs a later collector on the same spool. [Killed streams and more runs](restore-loses-killed-streams.md) came later.

**Cost.** Up to 16 empty files in a spool that used to be left empty. One more call, with two reads of etcd, when a collector starts on such a spool. Time was not measured.

**Tests.** `Losses.ARestoreCountsAStreamThatHasClosedSinceTheBackup`, `ARestoreCountsSeveralClosedStreamsAndOnlyOnce`, `Receipts.CountNothingForForgottenStreamsOrAnotherClusters` and `Spool.KeepsTheLatestReceiptsForLaterProcesses`.
