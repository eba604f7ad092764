# A duplicate collector got a stream after it had ended

**Found by** the simulated tests of kept opens, and listed as an open bug.

**How it showed.** Two collectors of the same processes started while etcd was down. A stitcher that reached etcd only after both had ended gave the second a tenure, and final results waited for it.

**Cause.** A stitcher does not keep a duplicate's open, but it looked for the rival only on the roster.

**Fix.** It also looks among the opens that it keeps. That mended two seeds of four. We then guessed that some stitcher had heard only the duplicate, and were wrong: its last call was still queued when etcd returned, ahead of its rival's. So the calls of a round are now taken in the order in which their collectors started. Neither needs a stored refusal. A stitcher that hears only the second of the two can still keep it.

**Test.** `Losses.AKeptOpenRevivesNoDuplicateWhoseRivalAlsoStartedInTheOutage`, which was expected to fail.
