# One lost message stopped final results for minutes

**Found by** the simulation, in lasting seeds 28, 34 and 94.

**Cause.** Only a deadline noticed a lost call. It must allow for the slowest work, and with tight memory that is 144 s.

**Fix.** Each call between stitchers' joins has an id. After a second the caller asks, in the same lane, which ids the other node is not serving. One that is missed twice fails. So deadlines can be as long as slow work needs.

**Beside it.** A review of the design saw that deadlines and the sizes of steps went by the coordinator's memory. Nodes now report their own. Deadlines go by any that is tight, and sizes by the smallest linker. That was not run on real processes.

**Cost.** Ten bytes a call, and one message a second to a node with slow calls.

**Tests.** `Progress.ALostCallHoldsUpNoStepUntilItsDeadline` and `Progress.ALinkerThatIsShortOfMemoryGetsTimeThoughTheCoordinatorIsNot`.
