# Windows that lacked a retired or crashed host had no mark

Found by an outside check of the fix for the silence limit. A host that was retired and came back, and a collector that was killed and restarted, each left final windows with no requests and no word of why.

**Cause.** Only silent and retired streams made an absence, and a retired host's ended at once, as if it were gone for good.

**Fix.** Every ending but `closed` makes one. A retired host's lasts until it returns, or for an hour. So answers name a host that was rightly retired for an hour too: the seal cannot know which kind it is.

**Cost.** Answers name a rightly retired host for an hour.

**Test.** `Absences.LieBetweenADeathAndItsSuccessorWhicheverOpensFirst` and `Absences.OfAHostThatWasGivenUpLastUntilItReturnsOrForAnHour`.
