# A hang that began at a gap was missed, and a request that ended in one hung

**Found by** the outside check of [the fix for invented hangs](gap-invents-a-hang.md). With 3 new hangs and 5 slow requests that ended in a gap, `why` told of those 5.

**Cause.** The slicer guessed from a request's age whether the gap held its reply. No event told.

**Fix.** Once a gap is over, the collector walks its table of sockets, and reports how far each server's connection that was lately active has read and written, and whether it is open.
A request whose connection has not moved is awaited again. An older one whose connection has written or ended has ended in the gap.

**Cost.** One walk after a gap, at most four a second, with reports for up to an eighth of a ring.

**Left open.** A gap of over 500 ms still cuts younger requests off. Their hops are filed as it begins, before any report, since the join would otherwise part them from their callers.
There is no report for Unix sockets, for batches that a full spool dropped, or for a closed socket whose memory has a new user.

**Tests.** `Gaps.AHangThatBeginsAtAGapIsReported`, which now has the report among its events, `Gaps.AnOlderRequestThatEndedInOneIsNoHang`, `test_after_a_gap_it_tells_how_far_connections_have_come`, `graphs/hang_at_a_gap`.
