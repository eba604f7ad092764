# `stitch up --config` did not reach its stitchers

**Found by** the outside check of upgrades and operations: `disk = "100G"` under `[serve]` gave 20G.

**Cause.** Children inherit `STITCH_CONFIG`, and not a flag.

**Fix.** `up` passes the flag on. It cost nothing.

**Test.** `test_up_takes_limits_from_the_settings_but_no_cluster`.
