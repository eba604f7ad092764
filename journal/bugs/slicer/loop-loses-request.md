# Requests that an event loop had lost were no hang

**Found by** the outside check of the verdicts.

**How it showed.** Node.js never answered `/pay` and went on answering `/read`. `why` saw no rise while 80 requests hung.

**Cause.** Once a loop answers a later request and has no call out, the slicer takes the earlier message for one that needs no reply. It did so even where frames showed a request.

**Fix.** A whole request of a framed protocol is never let go. It is reported as open, and if its client gives up it has lasted until then.

**Cost.** Long polls on an event loop are now reported as open waits, as those on threads always were. With no frames, such a hang is still missed.

**It showed another.** The hang was put down to a descriptor table that had grown for 20 ms, since that part of the wait was listed last. An open hop is now told by the longest part of its present wait.

**It brought a bug,** which a check of the fix found. Open long polls all end with their recording, and that last window was a rise. A last second whose requests are no slower than earlier ones of a second or more is now left out.

**Tests.** `Why.TakesNoLongPollsThatEndWithTheRecordingForARise`, `Summary.AMomentOfAnOpenWaitDoesNotLendItItsReason`, `OnALoop.IsAHangIfFramesShowARequest`, and `verdicts/loop_loses_request`.
