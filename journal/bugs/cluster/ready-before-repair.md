# `/readyz?repaired=true` said 200 once, before any repair

Found by the outside check of operations, which replaced disks on that word and lost 18,000 final requests.

**Cause.** It asked twice whether the stitcher was ready. If that changed in between, it skipped the look at `repairing`.

**Fix.** It asks once.

**Cost.** None is known: it makes one check fewer. Nothing was measured.

**Test.** `Readiness.DoesNotSkipTheRepairAtTheMomentOfBecomingReady`.
