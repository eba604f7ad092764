# A TCP proxy's callees counted as requests

**Found by** an outside check of the protocols.

**How it showed.** Behind HAProxy in `mode tcp`, with requests that came 20 ms after their connects, all 60 graphs were wrong and 52 callees were requests. It took only one other request in hand.

**Cause.** Such a proxy connects at the accept, before there is a request. The call began at that connect, for another request or for none, and the first write went on with it. A connection counted as opened ahead only in a thread that never had two requests in hand.

**Fix.** The connect is forgotten, and the write begins a new call, if the write has exactly the size of a connection's first request that was read in this turn and after the connect. A connect that is a request's only call stays, since an HTTP proxy's calls may have that size too.

| Wrong and invented of 800, a connection for each | Before | After |
|---|--:|--:|
| Sent at once | 486, 112 | 0, 0 |
| Sent within 20 ms, all of one size | 773, 709 | 0, 0 |
| Behind `maxconn`, all of one size | 379, 0 | 369, 0 |
| Eight loads in `mode http` | 13, 0 | 13, 0 |

**Cost.** A connection's first write looks through the inputs of its turn. A proxy that adds bytes, as with `send-proxy`, gains nothing (`graphs/tcp_proxy_adds_a_header`).

**Tests.** `Queues.AConnectionThatIsOpenedAtTheAcceptIsForTheRequestThatItCarries`, `graphs/tcp_proxy_connects_first`.
