# A thread that outlived its request gave its calls to another

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** Under gunicorn, 1 to 5% of `complete` graphs had the call of an earlier request's task or thread.

**Cause.** A helper's job counted as over once its request had replied, and its next call went to whichever request was owed one.

**Fix.** A helper stays at its task if that was under way at the reply, or has had fewer calls than is usual. With threads none of 1,194 is wrong. With a pool 1 of 820 is, and 2 of 1,182 were with no time-out.

**Test.** `FanOut.ATaskThatOutlivesItsRequestStaysWithIt` and `FanOut.SoDoesAThreadThatItStarted`.
