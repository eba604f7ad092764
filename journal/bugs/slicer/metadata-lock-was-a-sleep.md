# A wait for MariaDB's metadata lock was a sleep

**Found by** the outside check with ten blind incidents.

**How it showed.** Queries waited 5 s behind an `ALTER` and an open transaction. `why` said that MariaDB slept for 4 s of it.

**Likely cause.** MariaDB waits in rounds of 1 s. Rounds were one wait only if the thread ran for under 0.2 ms between them, and made no other call. MariaDB takes longer, and polls its client.

**Fix.** When another thread ends a request's timed wait, its earlier rounds on the same futex become part of that wait. Each must be 64 times as long as the look that followed it.

**Still open.** Three new runs with a real MariaDB did not show the bug, even with 0.5.0, so the fix is unproven there. Behind an `ALTER`, 7% is a sleep with or without it. That is now marked as inferred.

**Test.** `Endings.AWaitInTimedRoundsIsForTheThreadThatEndsTheLast`.
