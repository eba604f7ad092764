# Repeated stalls were reported as more load

**Found by** the outside check of runtimes. With steady clients and stalls of 5 s, `why --range 5s` said "load rose from 23 to 157".

**Cause.** A rate was taken over the time from the first finished request to the last, which was one burst.

**Fix.** `Scale::StallBefore` adds the silent time in which those requests came. Every rate of a period uses it.

**Cost.** One more pass over the blocks for each period.

**Tests.** `Why.GivesTheClientsOwnRateWhereverARangeCutsRepeatedStalls`, and `stalls_invent_load` in `tests/live/verdicts`.
