# A list ended early at a stitcher that was behind, and an export skipped the rest

**Found by** the outside check of the readers.

**How it showed.** One stitcher was cut off and another restarted in mid-list. `otlp --follow` sent 5,174 of 24,181 final requests and never the rest. `requests` printed 1,725. Both exited with 0.

**Cause.** A later page cut the cursor's end to what its own stitcher knew, and so returned an empty last page. The list of windows did the same. So did an export's first page, whose range came from another stitcher.

**Fix.** The cursor carries `ListBounds`: the end, and how much was final. A stitcher that knows less refuses, and the client asks another. The exporter asks with `final=true`, which holds the first page to the same.
A follower's first list is now retried like the later ones.

**Cost.** A list of provisional requests can fail where it used to be short. Cursors of 0.2.0 are refused.

**Tests.** `Requests.AreNotEndedByAStitcherThatIsBehind` and `Export.AFollowerAsksAgainForARangeThatAStitcherLacked`.
