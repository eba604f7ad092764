# Installing the package machine by machine left all stitchers but the first down

Found by the outside check of operations. The first new stitcher makes old ones exit with 2, which systemd does not restart. `dpkg` succeeded everywhere, and the cluster stayed down.

**Cause.** `try-restart` skips a unit that has failed.

**Fix.** The package restarts a failed stitcher too. It stops the collector first, which had waited 10 s for the stitcher of its own machine.

**Cost.** None.

**Test.** `test_an_upgrade_restarts_what_ran_or_was_stopped_by_it`.
