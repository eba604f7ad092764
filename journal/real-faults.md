# What faults on real processes found

## The oracle

Results are a deterministic function of the batches, so the rig needs no model of the cluster: it makes the same fleet again as
recordings, and compares the harmed cluster's output with `--input` byte for byte. A test shows that this comparison notices a
missing host, and that the watcher of final windows notices a changed or missing one.

## Findings

The first 257 faults (kills, pauses, wipes, rollbacks and full disks) found nothing. What did:

| Fault | Finding | Change |
|---|---|---|
| Flipped bits in one stitcher's files, and 13 s later another's disk wiped | Final results were lost, in two of twelve rounds. The restarted stitcher had said that all had two copies before it had read its own | A restarted stitcher reports `repairing` until it has read its results through |
| All of etcd killed while one member was rejoining | That member ended at its next start | See [etcd-members](etcd-members.md) |
| A data folder started against another cluster | It was accepted during the first second of its life, before it had noted its cluster | It is noted at first contact |
| Overload | Stitchers stood far above `--memory` | See [stitcher-memory](stitcher-memory.md) |

The rounds that had failed passed with the same seeds afterwards, as did 350 faults of every kind.

## Measurements that misled

- The first overload run lost nothing and slowed nobody. With 20 GB of disk, the log took nearly the whole burst, far ahead of the
  slicers. The case now has a small disk and small spools, so that refusal and loss really happen.
- Once, all three etcd members ended without a word while they were paused. The same happened to a paused `sleep`: the shell that had
  started the rig in the background exited, and stopped processes were sent SIGHUP. `up` now says how a child ended.
- One failover run, at a load average above 60, gave 12 s to acknowledgements and 105 s to fresh answers for one stitcher, and 19 s to
  fresh answers for another; its other six were within the targets. In a repeat with a timeline, the one slow case had every host
  equally late, from before the fault on, which points to a starved load generator. That is not proven for the first run. The case now
  reports the lag of the most punctual host beside its times.
- The first run with a host 10 minutes behind had no fresh answer in over 1% of its samples, and did not record when. Two later runs,
  on later code, had no answer older than 2.2 s. The cause is not known. The case now lists the seconds at which answers were stale.
- The short test once found `audit` differing from `--input`, with the same windows. It had compared as soon as no event was open, which
  is half a second before the last, empty window is sealed and `caught_up` turns true. It now waits for both, and compares as before.

## Separate machines

Four four-core stitchers on VMs of their own took 12 simulated hosts (203 M events) for 170 s. In turn they met: a power
cut that drops unsynced writes, on one; a partition of one; a power cut on all four; a disk slowed to 20 operations a
second; a one-way partition; a power cut on the only etcd member; and the destruction of one. Afterwards `audit`, `windows` and `requests`
from each survivor equalled `--input` byte for byte, and so did all 113,472 sightings of final windows on the way.
That is one run (913cc6b). [Performance](../docs/performance.md#separate-machines) has the loss of a stitcher under heavy load.

