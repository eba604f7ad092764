# A call that fitted no request was forgotten

**Found by** the outside check of requests. An event loop's call that no rule could place left every graph `complete`, and its callee was listed as a request.

**Fix.** At each reply, a loop's call that no request has and no timer explains goes to the request, if that was in hand and may lack a call. It may unless it has as many as its endpoint nearly always has.
It and all others that were in hand and may lack one are `unsplit`, so not `complete`. A reply that claims a chain of calls no longer drops those from before its own request.

| Option | |
|---|---|
| Flag all requests that were in hand | A busy loop has dozens, and nearly all are right |
| Book the callee as unmatched | The join would need a new record, and the callee's time would be in no graph |
| Take a timer's calls too, if a request is short of one | `node_timer_in_place_of_a_call` fell from 95% to 89% |
| **Give the call to the first that may lack it, and flag those that may** | In the suite, 8 of 120,000 right graphs behind loops became incomplete |

**What is left.** Two requests that swap calls leave none over, so both are `complete`, with `inferred` links.

**Cost.** In the suite, 8 of 120,000 right graphs behind loops became incomplete. The slicer's time was not measured for this fix.

**Test.** `Mends.ACallThatFitsNoRequestIsKeptAndFlagsThoseThatMayLackIt`.
