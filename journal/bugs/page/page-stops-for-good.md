# One 404 stopped the page for good, under a green "live"

**Found by** the outside check of the page.

**How it showed.** An endpoint had no traffic for 4 minutes. "Live" then stood over data 23 minutes old.

**Cause.** A refusal ended the refreshes, and the mark was hidden only while they went on.

**Fix.** A view that has once been shown goes on asking, and is greyed meanwhile. It cost nothing.

**Test.** `tests/known/page/stops_refreshing.py`.
