# A second rise was dropped

**Found by** the outside check of verdicts.

**How it showed.** Beside eight slow endpoints, or beside a hang, a rise with another cause was never told.

**Cause.** Only four incidents were compared with the first, and a hang with a rise only if the hang was too small to move the percentile.

**Fix.** Both rules are gone. `why` says so if it has more incidents than it tells.

**Cost.** A question examines each slow endpoint once.

**Tests.** `Overlaps.ARiseIsToldBesideAnyNumberOfSlowEndpoints`, `Overlaps.OrBesideAHang`.
