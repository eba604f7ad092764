# Of two culprits, one got the share of both

**Found by** the outside check of verdicts.

**How it showed.** Two untraced peers slowed by 36 and 24 ms. The first got 100%, and the other was not in the answer. Two holders of one lock, and two functions on one CPU, were joined in the same way.

**Cause.** A cause took the name that had half of its time, and kept all of the time.

**Fix.** A named peer or lock is split off with its own time. So is a second holder that is none of the waiters, and a function with a fifth of the rise in samples.

**Cost.** None.

**Tests.** `Gains.GivesEachOfTwoPeersItsOwnShare`, `Gains.GivesEachOfTwoHoldersOfALockItsOwnShare`, `Functions.GivesEachOfTwoItsOwnShare`, `verdicts/two_peers_slow`.

**Wrong guesses.** Splitting every wait so cut one full pool into a cause for each lock that its workers met, and a crowded CPU into its neighbours. Splitting a lock by its holder's functions cut a table lock in PostgreSQL in two.
