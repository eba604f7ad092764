# One host was named when its whole tier slowed

**Found by** the outside check of verdicts.

**How it showed.** Four hosts got 40 ms slower. One had always been 6 ms slower than the rest, and got 100%.

**Cause.** Peers were compared among the requests at the percentile, and those were all on that host.

**Fix.** A host stands out only if it also has three times its peers' rise among all requests, and among the slow ones. Only peers' time with the same lock name, peer and holder counts. A slow link names an end only if it has that part of all links' rise too.

**Cost.** None.

**Tests.** `Gains.NamesTheTierThoughOneHostWasAlwaysSlower`, `Gains.NamesTheHostThatRoseFarMoreThanItsPeers`, `verdicts/whole_tier_one_named`.

**Wrong guesses.** Counting all of the peers' time in that kind made one cause of two hosts with a different holder each. Setting their slow requests against the mean of all made a usual tail look like their rise, and so did requests
that a balancer moved to them. The outside check of these fixes found that: `Gains.NamesAHostWhosePeers*`.
