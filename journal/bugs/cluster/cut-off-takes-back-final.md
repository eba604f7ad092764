# A cut-off stitcher took back "final"

**Found by** the independent check, and reproduced by the outside checks of clients' records and of the readers.

**How it showed.** A stitcher that reached neither etcd nor its peers kept answering, 14.5 s behind after a cut of 15 s. Exporters stayed with it, and its metrics fired alerts about sound hosts.

**Cause.** When some member did not answer a survey, the stitcher read the seal from etcd, and went on without it after 100 ms.

**Fix.** If those that answered are no majority of three or more, the question waits for etcd, and fails without it. Such a stitcher is also not ready, and gives no metrics of the cluster.

**Cost.** The one survivor of three answers nothing while etcd has no majority either, since it cannot tell that from being cut off.

**Tests.** `CutOff.AStitcherSaysThatItIsBehindAndTakesBackNoFinalWindow` and `Readiness.IsNeededForMetricsOfTheCluster`.
