# A cluster that answered no scrape's questions raised no alert

**Found by** reading the rules: none used `stitch_answering`.

**How it showed.** With two of five stitchers down and no open stream on both, the latest results could not be read. The metrics of latency and verdicts were gone, and every rule stayed quiet.
That lasted a minute while hosts sent, and for good when none did.

**Cause.** A rule that compares a metric is quiet when the metric is missing.

**Fix.** `StitchDoesNotAnswer` fires when no stitcher has answered for two minutes, though one serves.

**Cost.** One more alert in an outage that `StitchShortOfCopies` tells of too.

**Tests.** `tests/alerts_test.yml`, and `readers/every_alert_both_ways`, which had also never tried `StitchMissesEtcd`.
