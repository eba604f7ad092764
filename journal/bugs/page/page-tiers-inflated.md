# With a host filter, the tiers' times were six times too large

**Found by** the outside check of the page.

**How it showed.** The ledger had 39 ms, for 6.75.

**Cause.** Sums of all requests were divided by the count of that host's.

**Fix.** They are divided by their own count, and both the map of tiers and the heat map say that they are of all requests. Sums are not kept by the hosts that a request passes, so the host's own would need every graph of the range at each refresh. It costs one small question.

**Test.** `tests/known/page/host_filter_inflates_tiers.py`.
