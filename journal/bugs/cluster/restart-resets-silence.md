# A stitcher's restart began a dead host's timer again

Found by an outside check of the cluster's records. A limit of 50 s held the seal for 90 s.

**Cause.** The timer passed on only through reports in memory.

**Fix.** The planner stores it in the tenure, in steps of a 32nd of the limit and at least 2 s. That is up to 32 writes to etcd for each death.

**Cost.** Those writes.

**Test.** `Silence.TheTimerOutlastsQuickRestartsOfItsOwner`.
