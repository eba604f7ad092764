# A call went to whichever request had its path

**Found by** the outside check of clients' records (`same_path_steals_calls`).

**How it showed.** With a new thread for each request, 16% of `complete` graphs had no callee or several.

**Cause.** A link by content gave way only to a proof by a thread that is known to be no loop. A new thread has not shown that.

**Fix.** Content moves no call from a thread's only request to one that has a thread of its own too.

**Test.** `Named.ContentTakesNoCallFromAThreadsOnlyRequest`.
