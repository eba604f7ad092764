# A new cluster of two went by its slower clock

Found by an outside check of the agreed clock.

**Cause.** Two clocks that differ do not say which is right, and a time that is too late cannot be taken back.

**Fix.** A collector sends its wall clock when it asks for the time. A member's clock is confirmed if most of the machines that have asked agree with it, and at least two. One is not enough: it may be the
machine of a stitcher with a fast clock. With collectors on one machine only, there is still no evidence, and the slower clock counts.

**Cost.** Two fields in `ingest.clock`. Earlier collectors send neither.

**Test.** `WrongClocks.OfANewPairTheCollectorsSayWhichIsRight` and `Agreement.OfTwoThatDifferTakesTwoMachinesOfCollectors`.
