# Held requests that make two calls lost their second

**Found by** a check of the fix for [a proxy that holds requests back](proxy-that-holds-requests.md).

**How it showed.** Under nginx's `limit_req`, each first answer had `X-Accel-Redirect`. The check saw 64 to 90 of 480 second calls become requests, against about 10 before that fix. Over many loads both versions swapped most callees, and either could invent more.

**Cause.** Three errors, each of which caused the next.
- A proxy that had been plain gave every second call to a held request. So its requests kept one call each, and it stayed plain.
- A timer's call in the turn of a second call passed for a fan-out, which put two requests' calls in one job.
- An answer that such an error left over tied with the fresh one for the next reply, and won by its age.

**Fix.** A whole answer does not give way in a loop that has a timer and has slept on a request's answer. An unproven fan-out is not assumed while a timer is due and a request is held. A fresh answer wins a tie for a reply. The first and last do not hold where timers lead to replies.

| Wrong graphs, invented requests | Before both fixes | Between | After |
|---|--:|--:|--:|
| 480 redirects after 200 plain requests | 294, 133 | 373, 231 | 91, 33 |
| 480 redirects, in bursts of 20 | 456, 21 | 438, 41 | 14, 7 |
| 480 with `auth_request` | 469, 51 | 469, 48 | 76, 5 |
| 1,600 with `auth_request` | | 1,596, 184 | 1,541, 329 |
| 1,600 with one call | 384, 68 | 0, 0 | 0, 0 |
| 114 recordings of nginx, HAProxy, Node.js and asyncio with held or sleeping requests | | 25,255, 5,733 | 12,869, 2,099 |

**Cost.** A few of those recordings got worse, as in the fourth row. Of 148 runs of the suite one changed, and not in its share of exact graphs. A call may look through its loop's inputs once more.

**Still open.** With over a hundred held and a connection for each call, early errors pass for a loop that has lost count, and most graphs still swap. Turning the assignment off for loops with timers halved that at best, and made Node.js and asyncio worse.

**Tests.** `Redirects.*` and `Queues.AnAnswerThatIsLeftOverTakesNoReplyFromAFreshOne`. `graphs/nginx_holds_redirects` is expected to fail.
