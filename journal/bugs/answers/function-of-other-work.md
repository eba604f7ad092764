# A function was named that had not taken the time

**Found by** the outside check of verdicts.

**How it showed.** A lock's holder was said to be in `flush_log`, which another thread ran under another lock. A function that cost all requests 6 ms was named for a rise of 56 ms, of which another had 50.

**Cause.** Summaries kept samples by tier, host and kind alone.

**Fix.** Samples now keep their lock, their holder and their request's band of latency. The samples of the requests at the percentile are set against those of the same ranks in the baseline. When they are too few, the slow requests' are used, and then all.

**Cost.** Summaries have version 4, with about 5 bytes more for each stack and 6 for each band in which it was seen. Periods that older versions summed are explained from all samples, as before.

**Tests.** `Functions.*`, `verdicts/other_locks_function`, `verdicts/common_function_named`.
