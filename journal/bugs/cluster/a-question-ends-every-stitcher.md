# One crash in detection ended every stitcher, and again at each start

**Found by** the outside check before 0.6.0, which found two triggers, and by the review of its design. The triggers were mended then. The design was not.

**How it showed.** Each stitcher searches for incidents every 5 s, in the process that also stores events. A bad read there ended all at once. The mark of stored incidents moved only on success, so each start met it again.
A fatal question was as bad, since a command that gets no reply asks each stitcher in turn. A scrape asks `why` too, so the alerts died with them.

**Fix.** These run in [a second process](../../cluster/containment.md). A death is blamed on one question, whose reply is `FATAL`, and a client takes that nowhere else. The search halves its step, passes over a minute that is fatal twice, and names it in `incidents`. Another build searches it again.

**Cost.** See that entry.

**Tests.** `Isolated.*` in `src/query/isolated`, which crash a real child in each way. `Remote.CarriesAFatalQuestionToNoOtherStitcher`, `StoredIncidents.ATimeThatCannotBeSearchedIsNamedAndLeftToTheNextBuild`, and `tests/test_containment.py`.
