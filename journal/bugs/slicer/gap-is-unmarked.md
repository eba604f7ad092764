# Inside a gap, callees were requests and no window showed a loss

Found by an outside check of the records. A gateway's spool overflowed. For that time 297 hops of the back end were final, complete requests, and `why` gave their p99 with no doubt.

**Cause.** All lost events were booked where their batch began, which for a full ring may even be before the gap. And the join learnt whom a host calls only when its stream broke off.

**Fix.** The slicer shares the count out over the gap's windows, by time. The collector puts the count in the batch that has the marker. The first window of a gap tells the join
the host's habits and the gap's length. A root that began in there, from one of those addresses to one of those ports, is `unclaimed`. Unlike a dead host's absence, this one has a known end.

**Cost.** For about a second around a gap, calls that the host makes to those ports for no request are `unclaimed` too. The counts of single windows are estimates; their sum is exact.
A collector of 0.1.0 or 0.2.0 whose ring held over 65,536 events still tells most of its count before the gap.

**Tests.** `Gaps.*`, `LostCallers.TheCalleesOfAGapAreNoRequestsThoughTheyEndAfterIt`, `BatcherTest.ALossIsToldWithItsHoleAndNotWithWhatTheRingHeldBefore` and `collectors/gap_is_unmarked`.
