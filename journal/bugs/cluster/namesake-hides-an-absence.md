# A second collector of the same name hid the first one's absence

**Found by** the outside check of clients' records. Two collectors traced different processes under one `--host`, and the older was given up. Final windows had 113 of 218 requests, and none named the host.

**Cause.** An absence ended at any later tenure of that name.

**Fix.** One that has run beside the absent stream no longer ends it.

**Cost.** If the absent collector is replaced by a new one while its namesake runs, the host stays named for up to an hour.

**Test.** `Absences.AreNotEndedByAnotherCollectorOfTheSameName`.
