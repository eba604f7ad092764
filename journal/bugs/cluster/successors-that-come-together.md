# Deaths went uncounted when several successors came together

**Found by** an outside check of clients' records.

**How it showed.** Collectors died with their spools and were given up. When their successors opened at one moment, 3 of 8 deaths became an `unclean_end`, and the rest stayed `silent`.

**Cause.** The stitcher settled each one's account once, and ignored the reply. Each settlement makes the marks that the others have read out of date, and so they gave up.

**Fix.** It settles them one at a time, and tries again until each is done.

**What is left.** The queue is in memory. If that stitcher dies first, those hosts stay `silent`.

**Cost.** Three calls to etcd for each, now in a row.

**Tests.** `Losses.OfHostsThatWereGivenUpAreAllCountedIfTheirSuccessorsComeTogether` and `clusters/successors_together`.
