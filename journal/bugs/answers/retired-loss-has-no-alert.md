# A loss with no number fired no alert

**Found by** the outside check of the connectors.

**How it showed.** A host died and was retired. `audit` listed the period, and `StitchLosesEvents` stayed quiet.

**Cause.** The metrics had only losses that are counted.

**Fix.** `stitch_missing_periods` counts the audit's periods by reason, and the alert fires when it rises.

**Cost.** Four more series.

**Tests.** A case in tests/alerts_test.yml, and the live script `readers/retired_loss_has_no_alert`.
