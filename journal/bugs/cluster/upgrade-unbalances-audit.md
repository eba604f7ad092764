# An upgrade lost events, and the audit never balanced again

**Found by** the outside check of the operator's tools, from 0.1.0 under real traced load, and by the check of upgrades, from 0.2.0.

**How it showed.** With every stream closed and sealed, 12 to 4,670 events were in no graph and no unmatched set. Simulated hosts never showed it,
since all releases slice them alike. `deep-audit` across the upgrade failed too, and named a wrong cause.

**Cause.** Records are not stored, because they follow from the log. That holds only for one set of rules. A new slicer starts from the old one's
checkpoint, up to 10 s behind the seal, and its records for sealed windows are dropped. Whatever the two releases put on different sides of the seal was
lost or booked twice. That can be a whole request.

**Fix.** The first seal after an upgrade compares the new slicers with what the sealed results have taken, and records the difference: see
[the seam](../../join/upgrade-seam.md). It knows nothing of either release's rules. `deep-audit` gives no verdict against what another release sliced.

**Cost.** Nothing is answered anew after an upgrade until every stream has an owner and is sliced as far as the seal. The coordinator reads 4 s of graphs once.

**Tests.** `lab/sim/upgrade_test.cc` makes two releases file hops 200 ms apart, both ways, and wants every hop and event once.
`tests/test_stored_traffic.py` opens real traffic of each release in mid-stream. `DeepAuditTest.GivesNoVerdictAgainstTheGraphsOfAnEarlierRelease`.
