# A spool's disk that hung stopped tracing

**Found by** the outside check of the operator's tools.

**How it showed.** With the disk frozen for 53 s and a healthy cluster, one new shape of statement lost 5,326 of 21,896 requests. A collector that started on the frozen disk sent nothing, held up the seal for 70 s, and was then `late`.

**Cause.** The thread that reads the rings wrote the book of statements and the secret itself. A stream was not opened until its note was on disk, though a note that *failed* was no obstacle.

**Fix.** Those writes go to a thread of their own. A note that takes over 2 s counts as one that failed: the stream goes on, and no batch reaches the disk before the note does.

**Cost.** Two more idle threads. If the collector dies in such a hang, its successor may date the spooled batches by a later measure of the clock. Batches that are already on the hung disk still cannot be read, so the seal waits for that host, and `status` names it.

**Tests.** `Book.DoesNotWaitForADiskThatHangs`, `Losses.NoneComesOfASpoolThatHangsFromTheStart`, and the live scripts `disks/hung_spool_*`.
