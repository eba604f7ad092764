# Questions through a stitcher with a hung disk took 10 s each

Found by the outside check of records.

**Cause.** A read that any partition can answer went to the asked stitcher first, with no look at whether its disk hung.

**Fix.** It is passed over like any other that hangs.

**Cost.** While a stitcher's disk hangs, its questions take a trip to another one. That was not measured.

**Test.** `BadDisks.AStitcherWhoseOwnIsHungAnswersFromTheOthers`.
