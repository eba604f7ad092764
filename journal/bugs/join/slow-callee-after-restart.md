# After a collector's crash and restart, slow callees were requests

Found by an outside check of the records. With calls of 3 s, about 25 were final, complete requests after each kill, and `why` reported a rise.

**Cause.** The join asked whether the caller's host was traced again in the window in which the callee ended. But the call is missing if it was made before that.

**Fix.** It goes by when the callee began. Once the host is back, its absence is kept as a gap with a known end, since the join soon forgets when a server was first seen.

**Cost.** An absence stays in the residues for 60 s longer. Time was not measured.

**Test.** `Hiatuses.NorAreSlowOnesThatEndAfterAKilledCollectorIsBack`.
