# A cause that had recovered hid the present one

**Found by** the outside check of the verdicts.

**How it showed.** A database was slow for 6 s, and a cache from 3 s later on. 34 s after the recovery, `why` gave the database 100%.

**Cause.** Rises under 10 s apart are one, and the slowest requests of its last minute were the database's.

**Fix.** `why` also explains the last 10 s. If that is a rise without the first cause, and is not dying away as a backlog does, it bisects for the moment when that cause went. The time before is listed as another rise.

**Cost.** One more summary for each live rise that is over 10 s old, and up to six when the cause has changed.

**Set aside.** Splitting where the level steps down needs no summaries, but misses two causes of like size and splits one that eases.

**Tests.** `Why.LetsNoCauseThatHasGoneHideThePresentOne`, `Why.KeepsAnIncidentThatEasesInOnePiece`, and `verdicts/recovered_then_another`.
