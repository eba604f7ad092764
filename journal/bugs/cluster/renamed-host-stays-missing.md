# A killed collector that returned under a new name stayed `missing`

**Found by** the second outside check of the core.

**How it showed.** The period in `audit` had no end, though the host was back on its spool.

**Cause.** The enroller sought a host's earlier tenures by name. For the same reason, another machine that took the name ended the period too early.

**Fix.** It uses [the one rule](../../cluster/the-same-host.md). A namesake ends the period only if the host itself never returns.

**Tests.** `Losses.AreMissingUntilTheHostIsBackUnderAnyName`, `Losses.AreMissingUntilTheHostIsBackThoughAnotherHasItsName`.
