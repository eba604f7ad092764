# A fall in good traffic was blamed on what had not changed

**Found by** the outside check of verdicts.

**How it showed.** A scanner's usual 401s were `failures` at night. A slow endpoint "went from 1.4 to 1.3 a second", and the one that fell was not named.

**Cause.** Both went by shares of the tier's requests.

**Fix.** A tier's failures are no incident if its endpoints fail as they did and failures come no more often. Nor are those of a host or an edge. A shift of the mix names the endpoint that fell, if the slow one did not grow.

**Cost.** None.

**Tests.** `Mix.LessGoodTrafficMakesNoFailures`, `Mix.AnEndpointThatFellIsNamed`.
