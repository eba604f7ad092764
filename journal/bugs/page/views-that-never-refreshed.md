# Three views never refreshed

**Found by** the outside check of the page.

**How it showed.** The incidents view showed an incident as going on seven minutes after its end, and no banner when its stitcher died. So did profile and find.

**Cause.** Their `refresh` said that nothing could change.

**Fix.** They refresh like the others.

**Cost.** An open list of incidents searches again 2 s after each answer.

**Tests.** `test_every_view_refreshes`.
