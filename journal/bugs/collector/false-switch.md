# A switch set to false turned another off

**Found by** the outside check of the commands: `STITCH_NAME_ROUTES=false` set aside the file's `kernel-only = true`, and paths were read.

**Cause.** Any option with a value excluded its rivals, also a switch whose value was false.

**Fix.** Only a switch that is on excludes others, whether it comes from a flag, the environment or the file. It cost nothing.

**Test.** `Settings.ASwitchThatIsOffSetsNothingAside`.
