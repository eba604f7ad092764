# More load was blamed on a database that was no slower

**Found by** the outside check of verdicts.

**How it showed.** One call in ten took 60 ms and the rest 2 ms, throughout. Load filled a pool of two, and the database got 57% of the rise.

**Cause.** The slow requests' time there was set against the mean of all. They are slow because they drew a long call, so uneven work always looked like excess.

**Fix.** Unless the mean there rose too, they are set against as large a part of the baseline's slowest.

**Cost.** None.

**Tests.** `Gains.BlamesMoreLoadOnNoWorkThatWasAlwaysUneven`, `verdicts/load_with_uneven_work`.

**Wrong guesses.** Always comparing with the baseline's slowest hid a real lock when the baseline had been rough.
