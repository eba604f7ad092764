# A recording that ended in a stall was calm, after one earlier slow request

**Found by** an outside check of the fix for long polls that end with their recording.

**How it showed.** One request took 3 s at the start, and all stuck for the last 2.5 s. `why` said "too like earlier moments".

**Cause.** One earlier request as slow as the last ones passed for a habit of long polls.

**Fix.** It takes three earlier blocks of time with such a request.

**Cost.** Long polls that have ended in fewer blocks than that can pass for a rise at the end of a short recording.

**Test.** `verdicts/last_stall_is_calm`.
