# Recovery from refusals was a rise

**Found by** the outside check of verdicts.

**How it showed.** After 15 s of quick 401s, the usual 83 ms were blamed on a callee.

**Cause.** Only failures kept a stretch from being a baseline.

**Fix.** Refusals do too.

**Cost.** None.

**Tests.** `Outages.OfRefusalsAreNoBaseline`.
