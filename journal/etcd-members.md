# An etcd member that comes back

## The problem

An earlier experiment showed that a member which returns with an old or empty disk can form a majority with a lagging
peer, and lose acknowledged writes silently. Under the same leader it panics instead. `cluster.json` promises a `command`
that restarts a member, and whoever runs it may have wiped or restored the folder.

## Options

- Start etcd, and repair it if it panics. That misses the silent case, which is the one that matters.
- Keep a counter of starts outside the folder. That finds a copy from an earlier run, but not one from the same run.
- Never trust the disk while the others have a majority: remove the member, empty the folder, and add it as new. There is
  nothing to detect, and the state is small.

`stitch etcd` does the last. It removes before it empties, so the data outlives its vote. etcd's strict reconfiguration
check is off, because it refuses changes until members have been connected for five seconds, and during that wait the
cluster could not lose another.

With no majority elsewhere, the member has to start from its own disk, or a cluster could never come back from a power cut.
The stitchers' memory of the highest revision covers that case, by stopping them.

## Evidence

In the first long fault run, etcd members were wiped 14 times and rolled back 17 times under load, besides 100 other
faults that touched etcd, with no wrong answer.
