# The chart rolled on while copies were lacking

**Found by** a reading of the chart against the manual, which says to restart the next stitcher only when `status` is no longer `repairing`.

**Cause.** A rolling update waited 30 s after each pod was ready, whatever the repair took.

**Fix.** The readiness probe asks `/readyz?repaired=true`, which fails until the stitcher has once seen the cluster whole. It then stays satisfied: otherwise any later repair would take
all pods out of the service at once. A startup probe would do the same, but turns off the liveness probe meanwhile.

**A fix that went too far.** The outside check of these fixes restarted all pods at the disk limit, with one missing. That repair never ends, so no pod became ready.
One probe gates both traffic and the rollout, so while a member is down or its disk is full the wait now ends after 30 s, as it did in the old chart, and an update would then roll on.

**Cost.** A pod that starts during a long repair gets no questions through the service until that ends.

**Test.** `Readiness.CanWaitForTheRepairThatFollowsAStart`. No kubelet has run the probe.
