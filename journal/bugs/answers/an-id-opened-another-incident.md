# An id opened another incident, and lists dropped incidents

**Found by** the outside checks of the core, the readers and the page, and by the design review.

- The id of a rise that went on opened the stored failures that it had overlapped.
- The id of a stop of two days gave a verdict on the present.
- A ranged list dropped a rise once a short incident beside it was stored.
- A row and its opened verdict named different causes.

**Cause.** Incidents were matched by entry tier and time, and an id that matched nothing fell through to a bare `why`. The search by id gave up if its first five minutes showed nothing, and a stop's times were as coarse as the blocks that showed it. The list left out the closer look at requests.

**Fix.** [One record](../../answers/one-record-for-each-incident.md) has the row, the verdict and the rules of identity. An id that names nothing is a 404. The search by id goes on through longer ranges, and stops are dated to the window.

**Cost.** Each row of a list takes the closer look. An id that names nothing costs up to 14 searches.

**Tests.** `StoredIncidents.AnIdThatNamesNoneIsAnError`, `OverlappingIncidents.*` and `AStopOfHoursKeepsItsIdAndItsExactTimes`; rule 5 of the stories; `test_a_listed_incident_opens_in_the_words_of_its_row`.
