# Incidents were never stored

**Found by** the outside checks of the core and the readers. An incident of two hours changed after thinning. One whose holders were down at its turn was never stored. Failures within a long rise vanished from every list.

**Cause.** The log searched a few minutes around its mark, and moved the mark whatever came of it. That search need not show a long incident, skipped unreadable results with a note, and paired the failures with a rise that had not ended.

**Fix.** The log [follows open incidents](../../answers/one-record-for-each-incident.md), and seeks them by id. Unreadable time is named and tried again. A rise and failures are one row only if they end together.

**Cost.** One more write to etcd a minute for each open incident. Catching up takes a search for each 28 minutes, not each 6 hours.

**Tests.** `StoredIncidents.OneOfHoursIsStoredWholeUnderItsFirstId`, `ATimeThatCannotBeReadIsNamedAndSearchedWhenItCan`, `ALongOneIsNotStoredWhileItsStartCannotBeRead` and `OverlappingIncidents.*`.
