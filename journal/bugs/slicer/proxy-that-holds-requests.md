# A proxy that held requests back swapped their callees

**Found by** the outside check of the requests.

**How it showed.** With nginx's `limit_req` and no keep-alive, up to 94% of graphs were wrong, nearly all `complete`, and up to a third of the callees were requests. Behind HAProxy's `maxconn` it was a tenth.

**Cause.** A loop's pace is learnt from outputs that have one candidate, and with a queue there is none. So a call that came just after an answer was taken for that request's second. No reply can part two requests' calls once they are in one job, and each error caused the next.
- nginx speaks HTTP/1.0, so an answer with no length is whole only at its close, a turn later. The limit's timer starts other requests' calls in between. The first errors also passed for a loop that has lost count, and the assignment then undid right links for 30 s.
- HAProxy gives a freed connection to the next request before it writes the reply.

**Fix.** An answer that awaits its close leads to no call while a request that has made none is fresh, or a timer is due. It ranks after a whole answer for a reply, and is no sign of a timer's call or of a lost count.
In a plain proxy, no answer leads to a call while such a request waits. A refused connect no longer hides the size of the call that follows it.

| Of 3,000 requests | Wrong before | Invented before | Wrong after | Invented after |
|---|--:|--:|--:|--:|
| `limit_req`, two recordings | 549, 2,815 | 162, 12 | 0, 0 | 0, 0 |
| The same, requests of one size | 2,215 | 1,058 | 3 | 0 |
| Calls of unrelated sizes | 2,676 | 16 | 0 | 0 |
| Answers in two parts | 2,271 | 13 | 15 | 0 |
| One of two upstreams refuses | 2,867 | 51 | 81 | 0 |
| `maxconn` | 296 | 0 | 0 | 0 |
| The same, requests of one size | 151 | 0 | 17 | 0 |
| And large replies | 431 | 0 | 389 | 0 |
| `maxconn`, replies with no length | 73 | 0 | 73 | 0 |
| `limit_req` and `auth_request` | 2,971 | 44 | 2,991 | 40 |

**Tried and dropped.**
- Ranking every unfinished answer lower: HAProxy passes large replies on at once, and went from 0 wrong to 674.
- Giving a plain proxy's connects to the oldest request: that mends HAProxy's last rows (5 and 0), but nginx with large replies went from 0 to 111, and HAProxy with some static replies from 80 to 115.
- For two calls a request: preferring fresh answers with the assignment off left 1,140 wrong and 746 invented. Not taking a call for a fan-out while a timer is due gained nothing.

**It brought a bug,** found by a check of the fix. A service that usually makes one call is a plain proxy too, and its long polls took every rare second call: 40 of 300 graphs were wrong.
A request now counts as queued only if its endpoint makes one call, of this size, and no later request has been answered. Nor does an answer give way where second calls have been seen (`graphs/second_call_beside_a_poll`).

**Cost.** Each call on a loop looks through its inputs once more. Of 49 recordings of the suite's proxies and loops, `gunicorn_greenlets` lost 0.6 points, and no other moved by 0.1.

**Tests.** `Queues.*` and `graphs/nginx_connects`. `graphs/nginx_holds_two_calls` is expected to fail.
