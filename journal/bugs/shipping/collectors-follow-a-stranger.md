# Collectors followed a stitcher that was started without `--etcd`

**Found by** the outside check of the operator's tools.

**How it showed.** A disk was replaced and `--etcd` left out of the first start. Two to six of nine streams reopened at that lone stitcher. Up to 23,386 events that it
acknowledged never reached the cluster, whose audit was balanced.

**Cause.** A collector that heard "not open" opened its stream at any address that it knew.

**Fix.** `Allegiance` picks one cluster and names it in every call. It goes over to another only if that looks like a successor: see [naming the cluster](../../cluster/naming-the-cluster.md).

**Cost.** One more round trip at a collector's start. A cluster that is rebuilt at half its size or less gets its collectors after 60 s, during which they spool.
Collectors of 0.1.0 and 0.2.0 name no cluster, and can still be misled.

**Tests.** `Collector.*` in `src/trace/ship/allegiance_test.cc`, and `Strangers.NeitherClusterTakesAnythingOfTheOthers`.
