# A rise can be dated to the first seconds of tracing

**Found by** an outside check of verdicts. **Open.**

**How it shows.** One request in 20 takes a slow path, but none of the first 40 does. When later all take it, the rise is dated 14 s early, against those 40. The cause is right.

**Cause.** Against so thin a calm the whole rest passes the test, carried by its real incident.

**Tried.** A stretch was dropped if its start was no rise by itself and a later part was one. That changed nothing in three recordings: p99 had only gone from 30 to 38 ms, so the later part was no rise. Dropping the stretch anyway would turn a right cause into "calm".

**Test.** `verdicts/lucky_first_seconds`, expected to fail.
