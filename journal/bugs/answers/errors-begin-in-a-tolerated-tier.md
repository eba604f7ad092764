# The errors were said to begin in a tier that had always failed

**Found by** the outside check of the verdicts.

**How it showed.** An optional service always answered 503 and was ignored. When payments began to fail, `why` named the optional one.

**Cause.** Each failed request was booked at the end of its first chain of failed callees. Summaries knew nothing of callees that fail in requests that succeed.

**Fix.** Summaries count every callee that fails or is given up, by route, and by whether its caller failed too. `why` hands the rise in failures down from the entry to the callees that fail more often under callers that fail than under those that do not.

**Cost.** A few more rows in summaries of traffic with failures. Across an upgrade, a baseline from 0.2.0 has no counts of tolerated errors.

**It brought a bug,** which a check of the fix found. At first the two counts were one, and only the baseline told what was ignored. An ignored tier that began to fail at the same time was then named.

**Set aside.** Following the last failed callee only swaps the wrong case for another order of calls.

**Tests.** `Failures.*` in `counts_test.cc`, and `verdicts/tolerated_errors`.
