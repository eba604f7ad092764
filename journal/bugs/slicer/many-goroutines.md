# A request kept only 1,024 goroutines' calls

**Found by** the outside check of requests. Three requests of 2,000 goroutines each were listed as 2,931, and were `complete`.

**Cause.** A job had at most 1,024 children, and further ones were left with no request.

**Fix.** A job has up to 16,384, and further ones hang under the last. So only the documented limits cut a request, and they flag it.

**Cost.** Rules that count a request's calls may visit 16 times as many jobs.

**Tests.** `Mends.ARequestKeepsTheCallsOfAllItsThreads`; `graphs/many_goroutines`.
