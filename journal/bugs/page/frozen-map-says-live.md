# A heat map of the past was headed "live"

Found by the outside check of the page. After Permalink or Zoom, a new range made the verdict live again, and the heading with it. The map never moved.

**Cause.** The heading went by the verdict's range alone.

**Fix.** It also needs a map that reaches the newest result.

**Cost.** None.

**Test.** `test_a_heat_map_of_the_past_is_not_headed_live`.
