# Three small false statements of `why`

**Found by** the outside check of readers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A note said "p99.9 rose -192 ms" | A rise was tested against its own calm, and then told against the given baseline | One that is not above that baseline is dropped | `Why.HintsAtNoRiseOverABaselineThatWasWorse` |
| Failures that went on were `final` | Only the range of a shorter rise in latency was looked at | Their range counts too | `Why.IsNotFinalWhileFailuresOutlastARise` |
| More calls to `db` were shown as "Lock db" | The callee's name was written as `lock_name` | It is only in `calls.tier` | `Why.CallsTheCalleeOfMoreCallsNoLock` |

**Cost.** None.
