# A stitcher with a wrong clock answered for the wrong minutes

**Found by** a search for every use of a node's own wall clock.

**How it showed.** Asked for `-5m..now`, a stitcher whose clock was outvoted answered for a time in which the cluster had nothing. Its metrics do that each scrape.

**Cause.** Questions took `now` from the wall clock, while results are filed by the cluster's.

**Fix.** A stitcher's answers use the cluster's clock. It costs one task on the loop for each question.

**Test.** `WrongClocks.AStitcherWithOneAnswersForTheClustersLatestSeconds`.
