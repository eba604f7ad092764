# Find did not say that requests had expired

**Found by** the outside check of the page.

**How it showed.** "3 found" of 33, and "No request matches" for 17.

**Cause.** The page dropped the header `Stitch-Note`.

**Fix.** Find and the list of the slowest show it. It cost nothing.

**Test.** `tests/known/page/find_hides_expiry.py`.
