# Another cluster's stitcher at an old address deleted every result

**Found by** the outside check of the operator's tools.

**How it showed.** A cluster of three was stopped, a lone stitcher with a longer history took the third address, and the other two were started.
Within 8 s both had deleted every result file: 919 of 919 final requests.

**Cause.** Stitchers called each other by address, and nothing named a cluster. A node adopted any catalog with a higher version, and its sweep removed
what that catalog lacked.

**Fix.** `ClusterNetwork` stamps every call and reply with the cluster's id: see [naming the cluster](../../cluster/naming-the-cluster.md). A stranger is now a member that is down.

**Cost.** Ten bytes a message. Stitchers of 0.2.0 and of this version do not hear each other, so they are upgraded together.

**Test.** `Strangers.NeitherClusterTakesAnythingOfTheOthers` in `lab/sim`.
