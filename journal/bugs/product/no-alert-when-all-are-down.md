# No alert fired when every stitcher was down

**Found by** an outside check of operations, against a real Prometheus.

**How it showed.** All stitchers were frozen for 150 s. No alert fired, and those that had been firing resolved.

**Cause.** Every rule needed a sample from a stitcher, and a failed scrape makes those stale.

**Fix.** `StitchDoesNotAnswer` also fires if all the targets that were stitchers in the last day are down. A target that is taken out of Prometheus does not count, so a cluster that is removed on purpose is quiet.

**Cost.** None.

**Test.** The last case of `tests/alerts_test.yml`.
