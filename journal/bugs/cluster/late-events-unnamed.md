# Answers did not say that a host's events had come too late

**Found by** the outside check of clients' records. A collector that started while it alone was cut off had 8,482 events `late`, and no answer named it.

**Cause.** Absences were noted only where a known stream broke off. Nothing can make the seal wait for a collector that it has never heard of.

**Fix.** A tenure records the sealed windows that its stream began in. The seal that books its late events adds an absence for them, marked as learned later. Such an absence shows in the notes of answers, and not in `sealed_without`.

**Wrong turn.** At first it showed in `sealed_without` too. That changed final windows, and the promise and the witness were eased to allow it. Both are put back.

**Test.** `LateHosts.WindowsSaySoWhenAnUnknownHostBringsEventsForThem` checks the note, and that the windows are the same bytes as before.

**What the check of the ledger found.** The absence was added only by a later seal, so one dead host hid it for hours. Questions now also take it from the roster. And a host whose events were lost, and not late, was not named at all; its absence now reaches back into sealed time too.

The check of this fix found that the page then said "No events lost". A verdict now has `absent_hosts`, and the page marks those that came too late: `Absences.ThatAreLearnedLaterCountInAVerdictButChangeNoSeal`.
