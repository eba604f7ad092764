# `deep-audit` failed a sound cluster whose graphs had expired

**Found by** the outside check of clients' records, with `--keep-graphs 5s`. It reported 7 ledgers that differ, and most events as `unclaimed`.

**Cause.** It looked at whether a window had expired, but not at whether only its slow graphs were left.

**Fix.** It looks at both, before and after its work, and says from when on an audit is possible.

**Cost.** None.

**Test.** `DeepAuditTest.GraphsThatExpireBeforeOrMeanwhileAreNoFault`.
