# A collector that was restarted while all stitchers were down lost what it then spooled

Found by an outside check of the records, in 3 of 8 tries. Its events were `late`, and no window named the host.

**Cause.** The inherited stream already had the cluster's time, so it was delivered and closed at once. The new stream had to measure that time first, and meanwhile nothing held the seal back.

**Fix.** An inherited stream keeps its last batch, or its `unclean_end`, until the collector's own stream is on the roster.

**Cost.** The seal waits for a host whose new collector is refused for the time being, or doubts the cluster's time, up to the silence limit.

**Test.** `Shipping.AnInheritedStreamEndsOnlyOnceItsSuccessorIsOnTheRoster`.
