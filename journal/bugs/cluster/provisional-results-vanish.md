# Provisional results vanished after a power cut, or two drains

**Found by** the outside check of clients' records. While a host was dead, 2,982 provisional requests became 0, with no note and with `repairing` false.

**Cause.** A draft's results had two synced copies, but the series that provisional answers read was neither synced nor repaired.

**Fix.** It is both. When it passes its share of the disk the oldest part still gives way, and surveys say up to where, so that repair does not fetch it again.

**Cost.** One more sync for each step while results are provisional.

**Tests.** `BadDisks.ProvisionalResultsOutliveAPowerCut` and `ProvisionalResultsOutliveEveryDiskInTurn` in `lab/sim`.
