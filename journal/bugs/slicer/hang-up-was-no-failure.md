# A server that hung up on its requests had no failures

**Found by** the outside check of the verdicts.

**How it showed.** An entry server closed the connection on 30% of its requests, and `why` saw no rise. Behind nginx, the errors were said to begin in the proxy.

**Cause.** Only a reply's status made a hop `failed`, and a hop with no reply was dropped if it took under 10 ms.

**Fix.** A hop has failed if frames showed a whole request, and its server closed the connection before its client did. It is kept however short it is.

**Cost.** Such requests now count, where they were `no_reply` in the audit. In a protocol with no frames, a hang-up still looks like a goodbye.

**It brought a bug.** A calm recording then had failures, since its servers were stopped with requests in hand. The search now leaves out a tier's last second.

That hid a last burst of real errors, so it holds only for as many as the server had in hand.

**And another,** found by a check of the fix: clients that cancelled behind nginx were failures. A FIN is no event, and nginx learns of it from a poll, with no read. A close after a poll now counts only if that poll timed out, or brought the request or an answer for it. A loop that hangs up on other input is missed.

**Tests.** `ClosedOn.HasNotFailedIfAPollMayHaveToldOfThat`, `Why.TakesTheLastRequestsOfAStoppedServerForNoIncident`, `ClosedOn.HasFailedHoweverSoon`, `ClosedOn.HasNotFailedIfItsClientLeftFirst`, and `verdicts/entry_hangs_up` and `backend_crashes`.
