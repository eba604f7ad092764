# `otlp --follow` stopped for good at results that were lost

**Found by** an outside check of exports.

**How it showed.** Two of three disks were replaced. The follower then asked for the same windows every second, and sent none of 882 later requests.

**Cause.** It moved on only past what had expired. Lost results were an error like any other, which is tried again.

**Fix.** A stitcher's refusal names the windows that nobody has. The follower sends what lies before them, logs them, and goes on. It does so only if `status` says `results_lost` and every stitcher is live, since one that is down may return with them.

**Cost.** Each hole takes the client's 15 s of patience.

**Tests.** `Export.AFollowerGoesPastResultsThatAreLostButWaitsForAStitcherThatIsDown`, and `readers/follow_stops_at_lost_results`.
