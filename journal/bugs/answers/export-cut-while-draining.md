# A one-off export left out the end of its range

**Found by** the outside check of the readers.

**How it showed.** Started just after the last stream had closed, it sent 5,311 of 5,353 requests and exited with 0.

**Cause.** It waited for its range only while some stream was open. Otherwise it took the newest result for the last.

**Fix.** `extent` also says whether events are still at work, and the export waits in both cases.

**Cost.** None.

**Tests.** `Export.WaitsForTheRestOfItsRangeAfterTheLastStreamHasEnded`.
