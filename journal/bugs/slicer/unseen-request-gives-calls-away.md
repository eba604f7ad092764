# A request whose read was not seen gave its calls to others

**Found by** the outside check of clients' records (`older_request_gives_calls_away`, `gaps_move_calls`).

**How it showed.** After a collector's start or a gap, `complete` requests had callees of another trace.

**Cause.** No request had the call's trace id, so the collector linked it by its path, and the slicer obeyed. And a thread that was never seen to read a request passed for a helper.

**Fix.** Where calls repeat their requests' ids, a path names no request of another trace. A path never overrules a thread that does not poll. A helper that replies to an unseen request takes its calls back. For 5 s after a gap, a helper's guessed calls are in doubt.

A wrong guess: mending only the second cause changed nothing, since the collector's link bound the call.

**Tests.** `Echo.ATargetNamesNoRequestOfAnotherTrace`, `LeftOnAThread.ARequestThatIsOlderThanTheStreamKeepsItsCalls`.

**The script was wrong too.** `gaps_move_calls` paired graphs with the client's requests by wall time, and so failed on a busy machine even with no gap. In the four failures that were printed with ids, the graph was whole and had another request's id. It now pairs by trace id, which lets it judge short requests, and it checks each callee's id.
