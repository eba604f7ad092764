# An incident was dated to the start of an earlier one

**Found by** the outside check of readers.

**How it showed.** The database was slow for 30 s, all was calm for 100 s, and then another cause came and went. On a cluster with over 11 minutes of history, `why` named the second cause with the start of the first.

**Cause.** In blocks of 32 s the two are one. That old rise was not discounted for being over, and so outranked the recent one, which was.

**Fix.** An old rise is dropped if the look-back has a rise after most of a minute that is as calm as the old baseline. One that has ended gets the same discount as any other.

**Cost.** None.

**Test.** `Why.DatesNoIncidentToTheStartOfAnEarlierOne`.
