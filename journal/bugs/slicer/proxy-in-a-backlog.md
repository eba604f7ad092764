# A starved HAProxy's calls went to the wrong requests

**Found by** the suite, in runs of `haproxy_busy` on a crowded machine. Stopping HAProxy for 20 to 300 ms at a time repeats it.

**How it showed.** As few as 36% of graphs were exact, and nearly all said `complete`.

**Cause.** HAProxy reads 200 requests a turn, and acts on them some turns later, strictly in order. By the pace learnt in the calm none of those was due, so fresher requests got their calls. Replies then swapped calls of equal size. A thread also kept only 256 inputs.

**Fix.** A process whose requests each make one call, of a size that follows from the request's, is a plain proxy. With 32 requests in hand its call goes to the oldest that fits, and stays there. It keeps 2,048 inputs.

| Stopped and running, in ms | Requests a second | Exact before | After |
|---|--:|--:|--:|
| 20, 20 | 4,000 | 96.0% | 100% |
| 100, 100 | 4,000 | 36.3% | 100% |
| 150, 150 | 2,500 | 41.0% | 100% |
| 300, 300 | 1,200 | 69.3% | 100% |
| 60, 60, and behind from its first request | 4,000 | 5.5% | 5.5% |

**Still open.** The last has no calm in which to learn the habit. Flagging each call that is chosen among 32 inputs of earlier turns left 45% of it `complete`, and flagged a fifth of `asyncio_sequential`'s right graphs. It was dropped.
Keeping 2,048 inputs for every process cost `http2_streams` 2 points.

**Cost.** Such a reply searches a longer list.

**Tests.** `Backlog.AProxyThatIsFarBehindWorksInOrder`, and `.SoDoesOneThatWasNeverSeenToKeepUp`, which is expected to fail.

An outside check then found nginx without keep-alive worse: a connect has no size, so it went to the oldest fresh request. In three recordings 202 graphs were wrong, where 54 had been. The rule now leaves connects alone, which gives the same 54. Two made-up traces did not show the fault, so it has no test but `graphs/nginx_connects`, which fails for what remains.
