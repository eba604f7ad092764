# After a collector's restart, its host's calls for no request stay hidden

This is still open. After a kill, the join hides the host's callees until the host serves a request again, or for an hour.

**Cause.** A served request is the only sign that the host is traced again.

**Tried, and undone.** A new stream's first windows carried a mark made from the host's name, which ended the hiding. An outside check broke that twice: with a collector of other processes
under the same name, and with a new stream that began with a gap. Each made every callee a final request, which is worse. A sound mark must name the collector's scope, and wait for a stretch with no gap.

**Cost.** None, since the fix was undone. Its speed was not measured.

**Test.** `graphs/lost_caller_serves_nothing`. `Hiatuses.ACollectorOfOtherProcessesUnderItsNameDoesNotEndIt` and `AGapThatTheNextStreamBeginsWithIsPartOfIt` guard against those two faults.
