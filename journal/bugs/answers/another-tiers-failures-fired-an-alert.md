# A tier that never failed got a firing alert

**Found by** the outside check of the connectors.

**How it showed.** web was slow while an unrelated job's calls failed. `StitchRequestsFail` said that 100% of an endpoint at web failed.

**Cause.** Failures of any internal traffic became part of a rise that they overlapped.

**Fix.** Only those of the same entry tier do. Others are an incident of their own.

**Cost.** None.

**Tests.** `Overlaps.AnotherTiersFailuresAreNoPartOfARise`.
