# 0.6.0 let in the hosts whose names 0.5.0 had barred

**Found by** the outside check of the operator's tools, as a lead. It was confirmed by reading 0.5.0's registrar, and not run with 0.4.0's programs.

**Cause.** For a name with no record, 0.5.0 stored a made-up enrolment, and refused every certificate of that name. Its changelog advised this for clusters of 0.4.0. 0.6.0 checks only enrolments' ids, which the made-up one never matches.

**Fix.** While such a bar stands, a certificate of that name is refused unless the cluster has its record, and no unknown key may enrol the name. `revoke --new-key` lifts it. A key that enrolled under 0.6.0 has a record and stays, since it may be a new machine's.

**Test.** `Gate.RefusesANameThatAnEarlierReleaseBarredWithNoRecordOfItsKey`.
