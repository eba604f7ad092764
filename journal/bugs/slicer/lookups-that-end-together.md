# Lookups that ended together went to each other's requests

**Found by** reading, for the known issue of Node.js's lookups (K45).

**Cause.** A loop's next connect took the lookup that had begun first. libuv hands results back in the order in which they ended.

**Fix.** It takes the one that ended first. The first case, 40 requests with slow DNS, was not run again, so the issue stays open.

**Test.** `Lookups.ThoseThatEndTogetherGoWithTheirOwnCalls`.
