# Under systemd a drained stitcher joined again

**Found by** the outside check of the operator's tools.

**How it showed.** If its folder was deleted within 2 s of `drained`, it came back as a new member.

**Cause.** A drain ends with 0, and the unit had `Restart=always`.

**Fix.** `Restart=on-failure`. Another exit code for a drain would have broken scripts that wait for 0.

**Cost.** A SIGTERM from outside systemd now leaves the stitcher stopped. An enabled unit still starts at the next boot.

**Tests.** The end of tests/guest/test_units.py, and the live script `clusters/drained_unit_joins_again`.
