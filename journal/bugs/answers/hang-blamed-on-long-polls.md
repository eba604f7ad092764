# A hang was blamed on the long polls beside it

**Found by** a check of the fixes to `why`.

**How it showed.** Eight requests hung on a lock while 60 clients polled. `why` said "8 requests have hung: ... sleeping". None of the eight slept.

**Cause.** The count was of hung requests, and the cause was of the percentile, which held polls. Any open hop in the cause's wait joined the two, even a usual one.

**Fix.** Only waits that have doubled since the baseline count. Of two findings with a tier's hung requests, the one that names their wait comes first.

**Cost.** None.

**Tests.** `Why.BlamesAHangOnNoLongPollBesideIt`.
