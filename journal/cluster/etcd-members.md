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

## Moving a member

`stitch etcd` used to add itself wherever it found a majority. With one of three members dead, its successor at a new address
became a fourth, and etcd refused to start it, since `--members` had three. The cluster was then without a majority. Now a
newcomer is refused while the cluster has a member that it does not list, unless `--replaces` names that one. Removing
unlisted members unasked would be less to type, but then a typing error would remove a good member. etcd is started with the
members that the cluster reports, so an old `--members` no longer keeps a member out.

## When most disks are lost

- Rebuild the state from the stitchers. They hold the control state and the seal in memory only, and the high marks of ended
  streams not at all. Without those a retried batch could count twice. Not built.
- Go on from the one disk that is left, with etcd's `--force-new-cluster`. That disk may lack the last write, but running
  stitchers tell each other the highest revision that they have seen, and all stop if so. `--recover` does this, and ends, so
  that the flag cannot stay in a service's command.

The first version looked right: in 24 trials under load the stitchers went on, the audit balanced and all gave the same
windows. But half of those trials killed the survivor first, and by etcd's source that should have lost its last write,
since the log notes a commit only at its next sync. It had not, because the database held it. Asking each member for its
revision showed the damage in three of three such trials, for example 34 at the survivor and 17 at the other two. They had
replayed the cut log, so every later compare-and-swap failed on them. The stitchers happened to talk to the survivor. Recovery now
forces a snapshot, so that new members get the database.

After that, 24 more trials on three stitchers under a small live fleet, half with the survivor killed, all went on with a
balanced audit, equal windows and members that agreed. From the survivor's end to three serving members took 2 to 10 s, on
a busy machine. No trial had a survivor that lacked a write; only the simulator covers that.
