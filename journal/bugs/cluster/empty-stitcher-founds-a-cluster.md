# An empty stitcher founded a cluster in a wiped etcd, and those with the data stopped

**Found by** the outside checks of the core and of clients' records, and by the design review.

**How it showed.** One machine had etcd and a stitcher, and came back empty. The two other stitchers stopped at each start, and the empty one answered 200 with none of the 197 final requests.

**Cause.** It founded a cluster before the others could claim the store, and they never rebuild over another cluster.

**Fix.** [A cluster with no data gives way](../../cluster/who-may-go-on.md#an-empty-folder-in-an-empty-etcd), and takes none while there is a sign of an earlier one.

**Cost.** Collectors no longer go over by themselves to a new cluster in their old one's place that uses etcd and has at most half as many stitchers.

**Tests.** `History.AnEmptyStitcherInAnEmptyEtcdGivesWayHoweverLateTheOthersReturn` and `simulate --amnesia`.
