# Work that outlived its request made complete graphs wrong

**Found by** the outside checks of the graphs and of the collector, and by the generated plans, which added gevent, virtual threads and paused replies.

**How it showed.** 7,778 of 168,567 `complete` graphs of the plans were wrong, in three seeds.

**Cause.** Every rule chose among the requests in hand. One that had replied was nobody's rival.

**Fix.** See [ties](../../slicer/ties.md).

**Tests.** `LeftOnAThread.*`, `LeftOnALoop.*`, `Tasks.ARequestWhoseJobMayHaveBeenQueuedIsInDoubt`, and the corpus's `plan_*`.
