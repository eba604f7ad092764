# Dropped events were listed as an outage

**Found by** the second outside check of the connectors. A spool overflowed for 18 s, and `incidents` said that no request had finished then.

**Cause.** A gap in traffic was excused by absent and late hosts, but not by lost events.

**Fix.** A gap that has ended is no stop if enough events were lost in it to be its requests, over twice the losses of the time before. A port that was seen not to listen is an outage whatever was lost.

**Left open.** Heads count losses for all hosts together. So a true gap is not listed if another host began to drop events at the same time.

**Test.** `AGapInTraffic.IsNoOutageIfItsEventsWereDropped`.
