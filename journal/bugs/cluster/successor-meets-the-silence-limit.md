# A death was not counted if its successor came just at the silence limit

**Found by** an outside check of clients' records, by reading. In the simulation the stream stayed `silent`, and no `unclean_end` was counted.

**Cause.** The owner had proposed `silent`, and the planner had yet to record it. The successor left its proof on a tenure that still seemed open, and only the owner read that proof. The gap is brief, unless etcd takes no writes.

**Fix.** The planner records `replaced` for a proposed `silent` if the tenure has such a proof and no later batch, as the owner would have.

**Cost.** None.

**Test.** `Collectors.AlsoIfItsOwnerHasJustGivenThatStreamUp`.
