# A range of yesterday had today's date, and was "live"

**Found by** the outside check of the page.

**How it showed.** The only date on the page was that of the end of the heat map.

**Cause.** Both came from the heat map, whatever the verdict's range.

**Fix.** Each period has its date if that is another, and a range in the past is not live. It cost nothing.

**Test.** `tests/known/page/yesterday_has_todays_date.py`.
