# `services` printed 17% where 2% failed

**Found by** the outside check of the readers.

**How it showed.** Nine tenths of a tier's calls were under `--kernel-only`, and one in 50 was dropped.

**Cause.** Drops show in all calls, but were divided by only those with a status. The page had its own rule, and gave refusals as a count.

**Fix.** Both divide by all calls, and add `+` if 1% or more have no status.

**Cost.** Where most statuses are unseen, the figure is a bound and no longer an estimate.

**Tests.** `Services.ASharePrintedIsOfAllCalls`, `test_services_have_the_commands_shares`.
