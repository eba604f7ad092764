# A thread that outlived its request gave its calls to another

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** Under gunicorn, 1 to 5% of `complete` graphs had the call of an earlier request's task or thread.

**Cause.** A helper's job counted as over once its request had replied, and its next call went to whichever request was owed one.

**Fix.** A helper stays at its task if it was started for that, or if the request gave up a wait, and the task was under way at the reply or is short of calls. Without the first two conditions, 2% of `python_fan_out` went wrong. With threads 0 or 1 of 1,100 is wrong. With a pool 1 or 2 of 840 are, as with no time-out. It cost 2 of 1,623 graphs in one run of `futures`, which have a doubt.

**Test.** `FanOut.ATaskThatOutlivesItsRequestStaysWithIt` and `FanOut.SoDoesAThreadThatItStarted`.
