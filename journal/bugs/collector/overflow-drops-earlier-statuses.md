# An overflow cost the statuses of all that the ring held

**Found by** the outside check of clients' records, in 0.4.0.

**How it showed.** After a pause of the collector, some 700 failed requests from before the loss were `complete` and not `failed`.

**Cause.** The framers took a hole to begin when they heard of it, which is before they read the events that precede it.

**Fix.** A hole counts from the first transfer at or after its beginning. It cost nothing.

**Test.** `Holes.CostNothingOfWhatCameBefore`.
