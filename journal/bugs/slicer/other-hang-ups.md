# Five ways of ending a request gave a wrong status or latency

**Found by** the outside check of clients' records. All were listed as `complete`, or not at all.

| How it showed | Cause | Fix |
|---|---|---|
| A hang-up by `shutdown`, as in Node's `socket.end()`, had not failed, and lasted until the close | Only a `shutdown` that ended a reply was reported | One is a close whenever a reply is owed or unfinished. The first hang-up counts |
| A request that was closed on unread was not listed | A hop began only at a read | On a framed connection that is between exchanges, the close makes a failed hop of 16 bytes or more that have waited for 10 ms |
| A reply that broke off in its head took 1 ms, and had not failed | Its first write passed for the whole reply | A part of a head is control, as `100 Continue` is |
| A reply with no length ended at its last write, if its client had half-closed | Any FIN was a client that had left | Only one that follows the reply's start is |
| After a refused `Expect: 100-continue`, the next request was missing | The framer took it for the body | A request may begin where an answered one's body would |

**Cost.** A server whose whole reply is a status line, with no empty line after it, now fails.

**Left open.** A connection's first request that is closed on unread has the events of a server that passes connections on. With no frames, a request that is hung up on has those of a goodbye: a read, no write, and a close.
A refusal that is written before the first read precedes the framer.

**Tests.** `FramedTurns.AlsoIfItsClientHadClosedItsOwnSideBefore` and the two after it, `Http1.APartOfAHeadIsNoReplyYet` and the next, `test_a_shutdown_is_a_close_while_a_reply_is_owed`, `graphs/hang_ups`.
