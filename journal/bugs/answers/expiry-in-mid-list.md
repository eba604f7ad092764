# Requests that expired while a list was read vanished in silence

**Found by** the outside check of the readers, and again by that of clients' records after a first mend.

**How it showed.** With a slow reader and `--keep-graphs 30s`, `requests` listed 2,032 of 21,140 and `otlp` sent 5,416. Both exited with 0.

**Cause.** Only the first page's note was shown. The first mend gave later pages a note, which nobody read.

**Fix.** A later page compares what has expired with what the first page had said, and reports the difference as `missing`. The list goes on to its end and then fails: exit code 1, or over HTTP an error's line and no last chunk.

Failing at once was simpler. But on a cluster at its retention limit a list with no range always meets the moving floor, and would never have reached the newest requests.

**Cost.** None.

**Tests.** `Requests.FailIfTheyExpireBetweenPages` and `Export.IsNotWholeIfRequestsExpire`.
