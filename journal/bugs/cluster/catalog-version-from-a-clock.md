# A clock that was once wrong ended fresh answers

**Found by** the outside checks of the core and of clients' records.

**How it showed.** After the coordinator's clock was corrected, or it came back slow, the other stitchers' newest answers stayed 20 to 31 s old.

**Cause.** The provisional catalog's version came from the coordinator's wall clock, and nodes ignore a lower version.

**Fix.** The version is the members' epoch followed by a counter. Every new coordinator has a new epoch. It cost nothing.

**Test.** `WrongClocks.ACoordinatorsEndsNoFreshAnswers`.
