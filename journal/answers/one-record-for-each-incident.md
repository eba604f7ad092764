# One record for each incident

In 0.6.0 the list, `why?incident=` and the log each searched for themselves, and matched what they found by entry tier and time. Outside checks found six ways in which that lost an incident or opened another ([the bugs](../bugs/answers/an-id-opened-another-incident.md), [and](../bugs/answers/incidents-were-not-stored.md)).

## What was built

- `IncidentRecord` has one finding's row and its `why`, worded together, and its identity: *strands* (a culprit and a time, for its rise and for its failures) and *aliases* (the lesser signs that another search might have named it after). Its methods are the only rules for "the same incident".
- The log follows an incident from the first search that shows it, as an *open* record in etcd, and gives later finds that first id. If a step's seven minutes no longer show it, it is sought by id over all of its time.
- The child process answers `incident_records`. Whether a search was whole is a field of that answer, and no longer a sentence of its note.

## Options

| Option | Why not |
|---|---|
| Ids from a counter, given by the log | Recordings have no log, and a list would have no id for an incident's first minute |
| Match by culprit alone | A search of more data often names the same incident after another sign: latency as a whole and then a culprit, a host and then its tier, a wait and then its cause |
| Match by start alone | Two faults that begin within 10 s of each other are common |
| Search back to the oldest open start at each step | One incident of a day would make every step read blocks of minutes, and lose the brief ones |
| Wait at results that cannot be read | If they are lost for good, nothing is stored again. So that time is named, and tried again every 5 s |
| List only stored rows before the mark | Logs of 0.6.0 have holes, the oldest records are forgotten, and a short range can show what the log's search did not |

Steps were up to 6 hours when catching up, read in blocks of 4 minutes. They are now at most 28 minutes, in blocks of 4 s, and time with no results is jumped over.

A rise and failures are one row only if they end within three minutes of each other. Otherwise one would be due while the other goes on, and every search would pair them differently. A bare `why` still tells both in one sentence.

An incident that was going on, and that no search shows any more or whose traffic has ceased, is kept with the time at which it was last seen, and says so. One that a search of all its time withdraws within minutes is dropped, and its id is then an error.

## Figures

Of seeds 1700001 to 1700400, the same 7 break rules 1 to 4 with the log as without. The new rule about ids was broken by 5 at first:

| Seeds | Cause |
|--:|---|
| 2 | A dead callee is a culprit at each of its addresses, and another address came to lead. Those are aliases now |
| 1 | Two rows had failures of one culprit. The one that has the id itself now wins |
| 1 | The check counted only plain faults, and so missed that both answers told the same one |
| 1 | Still open (1700358): a bare `why` named a moment within a long rise after a sign that later searches lack. Its id gives an error |

These were mended on those seeds, and no fresh ones have been run since. Of 39 recorded verdicts, 3 rows changed, each to the more specific words of its `why`.

## Not done

1. A bare `why`, and so the metrics, still search for themselves. They share the id with the list, but not the record. They should word the log's open records, once the log steps every few seconds on provisional results.
2. `Inquiry::Tell` still drops and pairs incidents after they are explained. Moving that to `analysis/detect` needs an interface through which detection asks for explanations.
3. A record is fixed once its windows are *stored*. If a late host makes them whole afterwards, it should be revised: keep it open until `final_before` passes its end.
4. The log does not follow a stop while it goes on, since its searches end before the newest window. A stop of over 85 minutes is in no list until traffic resumes.
5. The stories last a few minutes, so few of their incidents are stored before their end. Hours, unreadable results and overlaps are only in `incident_log_test.cc`.
6. A forward step of the clock is listed as a stop. The join knows the windows that were stepped over, but no result records them. They belong in the head of the window after the step.
