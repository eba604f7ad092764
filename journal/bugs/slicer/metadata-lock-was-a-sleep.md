# A wait for MariaDB's metadata lock was a sleep

**Found by** the outside check with ten blind incidents.

**How it showed.** Queries waited 5 s behind an `ALTER` and an open transaction. `why` said that MariaDB slept for 4 s of it.

**Likely cause.** MariaDB waits in rounds of 1 s. Rounds were one wait only if the thread ran for under 0.2 ms between them, and made no other call. MariaDB takes longer, and polls its client.

**Fix.** When another thread ends a request's timed wait, its earlier rounds on the same futex become part of that wait. Each must be 64 times as long as the look that followed it.

**The rest.** An `ALTER` that gives up is woken by nobody, so 6% was still a sleep. Its stack now says that it waited for a lock.

**Test.** `verdicts/metadata_lock_is_a_sleep` and `Endings.AWaitInTimedRoundsIsForTheThreadThatEndsTheLast`.
