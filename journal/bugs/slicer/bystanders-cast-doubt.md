# Calls beside a slow call turned doubtful four times as often

**Found by** the outside check of [the agenda](hung-requests-were-planned-at-every-tick.md), before its release. A Node.js page with 25 users makes eight calls, three of them beside one that takes a second. Of about 485 requests, 0.6.0 doubted 30 to 45, and the agenda 138 to 176. Wrong graphs rose too.

**Cause.** The agenda made bystanders as soon as the open requests outweighed 64 with one call, which a few users of such a page do. Planning them all gave 0.6.0's counts back. The first suspect, leaving out a request that hangs, was innocent: switching that off changed no count in four recordings. The likely mechanism, read but not traced, is that a bystander keeps its wrong first guesses. A request that ends is then compared with poor plans of its rivals, and its margins are small.

**Fix.** `SpendAllowance` plans up to a fixed weight more at each tick, as much as 64 requests with 7 calls. It takes those with the latest steps first, and none that has had no step for 10 s. So only a process with a heavy load has bystanders, and a crowd that hangs cannot take the allowance from the requests that still move.

Doubtful / wrong, with each build reading the same recording:

| Users, calls of the page | 0.6.0 | Agenda | With the allowance |
|---|---|---|---|
| 12, 8 | 28 / 12 | 47 / 6 | 28 / 12 |
| 20, 8 | 25 / 5 | 90 / 16 | 25 / 5 |
| 25, 8 | 18 / 1 | 103 / 5 | 18 / 1 |
| 25, 8 | 17 / 0 | 115 / 1 | 17 / 0 |
| 40, 8 | 103 / 19 | 59 / 8 | 103 / 19 |
| 60, 8 | 194 / 30 | 64 / 3 | 194 / 30 |
| 60, 8 | 12 / 0 | 52 / 9 | 12 / 0 |
| 90, 8 | 57 / 3 | 90 / 4 | 57 / 3 |
| 150, 8 | 140 / 8 | 216 / 17 | 140 / 8 |
| 40, 8, the slow call 3.5 s | 46 / 3 | 60 / 11 | 46 / 3 |
| 25, 8, beside 10 that hang after 28 calls | 86 / 20 | 274 / 107 | 90 / 19 |
| 25, 16 | 381 / 213 | 353 / 213 | 381 / 213 |
| 10, 28 | 197 / 66 | 108 / 65 | 197 / 66 |
| 25, 28 | 358 / 187 | 319 / 188 | 352 / 188 |

Some recordings were better with bystanders, and two runs of one load can differ tenfold, so one recording cannot rank two planners. Pages with 16 or 28 calls are often wrong in every build. That was not looked into.

**What was tried.**

- Planning a light request at each of its steps mended the 25 users. It was not the same as 0.6.0 with 12 or 150, and cost 40% more under a heavy load.
- Raising the weight below which all are planned to 2,048 mended them too, but not beside ten hung requests (296 / 98).
- Planning all that had a step lately, or none of them, has no good meaning for "lately". With 2 s the slow call of 3.5 s gave 151 / 12, and with 10 s the hung crowd gave 208 / 41.
- An allowance that grows with the weight that must be planned doubled the cost of a heavy load.

**Cost.** Such pages cost about what they did in 0.6.0 again, up to twice or three times as much as with bystanders. The recording of the hang takes 0.77 s and its control 0.32 s, against 0.74 s and 0.30 s (medians of nine). A recording of 250 users who keep asking for the page of 28 calls for 16 s takes 26 s of CPU, against 20 s. That is still too slow to keep up; 0.6.0 had not ended after 100 s.

**Tests.** The corpus's `graphs/calls_beside_a_slow_call`, which has 103 doubtful requests without the fix and may have 38. `Agenda.AFewDozenBusyRequestsArePlannedAtEveryTick`.
