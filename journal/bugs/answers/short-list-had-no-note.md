# A list lacked a late host and did not say so

**Found by** the outside check of clients' records.

**How it showed.** With the only host cut off, a range that had ended listed 0 of 60 requests with no note for 9 s.

**Cause.** One note waited until the results were 10 s old. The other skipped the newest 5 s of results, however old those were. The heat map had neither.

**Fix.** `NoteWhatIsYetToCome` goes by the clock. A range that has ended gets a note if any of it lacks a host, and one that reaches the present after 5 s. All lists, sums and the heat map use it.

**Cost.** A range that ended a second ago usually has a note.

**Tests.** `Notes.EveryAnswerAboutATimeThatHasEndedSaysIfItLacksAHost`, `Notes.OneAboutThePresentSaysSoOnceAHostIsLate`.
