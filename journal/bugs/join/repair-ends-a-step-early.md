# A short pause of a host took two repairs, 3 s apart

**Found by** `LateHosts.AHostThatKeepsPausingStartsFewDrivers`, which had final results 3.5 to 4.1 s old against its limit of 4.

**Cause.** A repair ended as soon as all that was stored was sound. But the lead still had the residue from before, so its next step was stale. That needed a new driver, and those start 3 s apart.

**Fix.** A repair that has reached the end of what is stored stays until the lead's next step is.

**Test.** `Progress.OnePauseOfAHostTakesOneRepair`.

**Wrong guess.** The pause of 2 s is just that from which the seal waits for newcomers. But `status` said that it waited for the join.
