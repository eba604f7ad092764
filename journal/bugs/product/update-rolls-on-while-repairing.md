# The chart's rolling update went on after 30 s, though the cluster was `repairing`

It came with the fix for a cluster in which no pod ever became ready.

**Cause.** While a member was down or full, every pod stopped waiting, where one is enough to answer.

**Fix.** Only the live member with the first address does. A StatefulSet replaces that pod last, so its readiness lets no other stop.

**Cost.** If all restart in that state, the Service has one pod until the repair ends. No kubelet has run this.

**Test.** `Readiness.WaitsOnlyAWhileForARepairThatAMissingMemberHoldsUp`.
