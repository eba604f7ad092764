# A callee became a request when its caller left in the middle of its reply

**Found by** the outside check of the records.

**How it showed.** Clients of nginx left after the first chunk of a streamed reply, and the back end found out at a later write. All 30 callees were final, `complete` requests. So were those whose caller's collector was stopped in mid-reply.

**Cause.** The call counted as answered from the head of its answer. The join keeps an answered call for one window, unless its callee is told as open, and one in mid-reply is not.

**Fix.** A call is not answered if its caller closes the connection, or its hop ends, while frames say that more is to come. The join keeps such a call for 60 s.
Two cases stay answered: a subscription, which is cut off at both ends alike, and a caller that closes straight after the head of an answer with no length, as `auth_request` does.

Telling of every open reply in each window was rejected: it costs a path for each, and misses one that ends just after a window does.

**Cost.** Such a callee counts as failed where `why` compares failures, as any that was given up does. If it goes on for over a window, it is `unclaimed`.

**Still open.** In that second case a callee that does go on is a request (`graphs/left_with_no_length`). Without the exception, every such caller that is ahead of its server's close would count its callee as failed. It needs a way for an answered call to linger.
A new collector never saw the read of a request that is older than it, so that request's further calls are for no request (`collectors/calls_across_a_restart`).

**Tests.** `InMidAnswer.*`, `graphs/left_in_mid_reply`, `collectors/restart_invents`.
