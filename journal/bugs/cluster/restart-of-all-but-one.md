# If all stitchers restarted and one stayed down, nothing became final

**Found by** the outside check of the operator's tools, as a lead.

**Cause.** A disk may come back old, so an owner that had restarted waited for every other holder of its streams.

**Fix.** A running collector names the oldest batch that it still has. An owner that has all before it lacks nothing, and goes on. So does one that has all of a stream that has ended. A spool's heir is not believed, since batches may have been acknowledged from memory.

**What is left.** If the collector is dead too, nothing shows what was acknowledged. That stream waits for the stitcher, or for `drain --force`.

**Tests.** `Progress.AllStitchersButOneRestart` and `Progress.TheOneThatDidNotRestartIsWaitedForIfAnotherHasAnOldDisk`. `Trap9.ANewFollowerCountsOnlyOnceItHasCaughtUp` asserted the wait. It now does so with an old disk, and asserts that a whole one goes on.
