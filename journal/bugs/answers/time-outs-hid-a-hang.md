# A hang that ended in time-outs was calm, and then a change of mix

**Found by** the outside check of readers.

**How it showed.** `/pay` hung in the database, and nginx gave up after 60 s. The verdict was right for that minute. It was then calm for some seconds, and then for minutes "no endpoint is slower: GET /pay went from 0 to 0.5 a second". A partial stall that had ended was dated to its end.

**Cause.** Hung requests were dropped once a single one of their age had ended, which is too few for a rise. And requests count where they end, so the minute of the hang looked calm, had no `/pay`, and became the baseline.

**Fix.** They are dropped once ten have ended, or as many as hang. A rise of a second or more begins when its first requests did, and the blocks since then are no baseline.

**Cost.** None.

**Tests.** `History.DatesARiseOfVerySlowRequestsToTheirStart`, `Why.TellsAHangThroughItsTimeOuts`.
