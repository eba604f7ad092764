# The time between two recordings was not told

**How it showed.** Counts over the time between two recordings of one host were short, with no note.

**First try.** Only `--input` told it. A cluster's `audit` then differed from that of its recordings, so it was taken out.

**Fix.** Both go by `UnwatchedAfter`, and a cluster applies it to replays too.

**A race that this found.** A seal can pass a stream's last window before the roster has its ending. The stream then ends and leaves in one change, and no seal sees it closed. A fast replay lost that race, and so could a collector. The sealer now goes by the owner's report of the last batch.

**Tests.** `Recordings.OfOneHostLeaveTheTimeBetweenThemUnwatched`, `Absences.NameTheTimeAfterAStreamThatTheSealPassedBeforeItHadEnded`, and those of etcd's loss, which compare the two audits.
