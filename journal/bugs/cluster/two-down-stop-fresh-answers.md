# With two stitchers down, the hosts that went on had no fresh answers

**Found by** an outside check of operations, as a lead: a new collector had no results for 90 s with two of five stitchers down.

**How it showed.** The log repeated "no live node holds a part of the seal's residue", for as long as the two were down. It took two that hold the same part, which is half of all pairs of five,
and most hosts standing still, because their streams were on that pair or they had died with it.

**Cause.** The join cannot go on without the residue. It starts cold from newer windows once it is far behind, but that was measured against the median host, which never moved.

**Fix.** A join that lacks its residue measures against the foremost host. Other failures still go by the median: under overload a light host is always far ahead, and each cold start adds work.

**Cost.** None when the residue is in reach. Otherwise those windows are joined twice, as they already were when most hosts went on.

**Tests.** `TwoDown.LeaveFreshAnswersToTheFewHostsThatGoOn`, for all ten pairs, and `clusters/two_down_and_a_new_host`.
