# `deep-audit` failed results that were whole

**Found by** the outside check of the operator's tools.

**How it showed.** After two stitchers were forced out, a range that had passed had "33 hops of final graphs" that were "not in the raw log".

**Cause.** A tenure that loses every copy ends where its new owner's batches end, so its log looked complete. The host counted as present because its next tenure had batches.

**Fix.** Such a tenure may have had batches up to its stream's next one. If that touches the range, a difference that missing batches can explain is reported as "cannot be checked". Faults that they cannot explain still fail.

**A wrong step.** We first looked only at the tenures that are sliced again. This one's slicer had finished before the range, so it was not among them.

**Test.** `DeepAuditTest.SaysThatBatchesWentWithADiskThoughTheirHostHasOthers`.
