# A p99 lay above the slowest request

**Found by** the outside check of the readers.

**How it showed.** A server that always took 540 ms had a p99 of 570 ms.

**Cause.** A percentile is interpolated across its bucket, which is up to 6.25% wide, even if all of its requests are at the foot.

**Fix.** The top bucket ends at the slowest request, which heads record.

**Cost.** None. A percentile in a lower bucket can still be off by that bucket's width.

**First try.** The same bound on all windows changed percentiles that earlier releases had called final. Windows from before an upgrade now keep theirs.

**Tests.** `Why.GivesNoPercentileAboveTheSlowestRequest`, and `readers/percentile_above_slowest`.
