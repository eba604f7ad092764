# Windows that 0.2.0 had sealed lacked an endpoint's requests without a word

**Found by** an outside check of operations.

**How it showed.** With 216 endpoints, `windows`, heat maps and `why` counted 30 to 65% of one endpoint's requests from before the upgrade, with no note.

**Cause.** 0.2.0 kept 64 endpoints in a head. A head counted as full only at today's limit, so the old ones passed for whole.

**Fix.** A head now stores whether it is full. An old one is, if it has 64 endpoints or more and they lack some of its requests. The answer then has its note. The counts themselves were never stored.

**Cost.** One byte for each entry tier of a head, in a third layout.

**Tests.** `EntryLatencies.ThatMetAnEarlierLimitOfEndpointsMayLackSome`, and `readers/old_windows_lack_endpoints`.
