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

`stitch etcd` does the last. etcd's strict reconfiguration
check is off, because it refuses changes until members have been connected for five seconds, and during that wait the
cluster could not lose another.

With no majority elsewhere, the member has to start from its own disk, or a cluster could never come back from a power cut.
The stitchers' memory of the highest revision covers that case, by stopping them.

## Evidence

In the first long fault run, etcd members were wiped 14 times and rolled back 17 times under load, besides 100 other
faults that touched etcd, with no wrong answer.

A later run found a mistake. The first version removed the member and then emptied its folder, so that the data would outlive
its vote. When all of etcd was killed between those two steps, the member found no majority, started from its folder, learnt
that it had been removed, and ended. Now the folder is set aside first, by one synced rename.

A loop of 150 restarts, each followed within 250 ms by killing one, two or all members, then showed no such case. It did show,
twice, that etcd ends if both its peers die in the instant between its being added and its start. Nothing is lost, and starting
it again repairs it, so we left that to the supervisor rather than keep a parent process around etcd.
