# A spool went to whichever cluster the next collector named

**Found by** our own reading. It was a documented limit.

**How it showed.** A collector that was started with the wrong `--cluster` gave it the waiting batches, and their own cluster never got them.

**Cause.** Nothing in a spool named its cluster.

**Fix.** Each stream's note has the cluster's id, its size and some addresses, and the next collector [starts out with those](../../cluster/naming-the-cluster.md). If that cluster still runs and `--cluster` names another elsewhere,
the collector ends and says how to deliver the spool. If it is silent, the collector waits 60 s and then goes on, since the cluster may have been rebuilt at new addresses.

We thought of sending the old streams to one cluster and the new to the other. But where both lists name the same cluster, the new stream would let the seal pass the old one.

**Cost.** That minute, during which events are spooled.

**Tests.** `Shipping.ASpoolGoesToNoOtherClusterWhileItsOwnRuns` and `Collector.WithASpoolForAClusterThatIsSilentWaitsBeforeItGoesElsewhere`.

The check of this fix found that notes kept the old id after a collector had gone over to a rebuilt cluster. They are now written anew then.
