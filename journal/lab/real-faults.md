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
| All of etcd killed while one member was rejoining | That member ended at its next start | See [etcd-members](../cluster/etcd-members.md) |
| A data folder started against another cluster | It was accepted during the first second of its life, before it had noted its cluster | It is noted at first contact |
| Overload | Stitchers stood far above `--memory` | See [stitcher-memory](../cluster/stitcher-memory.md) |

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
That is one run (913cc6b). [Its figures](../product/first-release-performance.md#separate-machines) has the loss of a stitcher under heavy load.

## The first release's runs

One run each, over loopback on a busy 32-vCPU AMD EPYC VM.

| To a stitcher or an etcd member | To a stitcher | To several |
|---|---|---|
| Kill it, also again during its recovery | Flip bits in its files | Kill two stitchers, or all |
| Stop it cleanly, or pause it | Drain it, and add it anew | Kill all of etcd, or everything |
| Wipe its disk, or roll that back | | Pause all of etcd, and kill a stitcher |
| Fill its disk (a tmpfs, in every second round) | | |

| `FAULTS` | Faults | Events | Final windows | Failed rounds |
|---|--:|--:|--:|--:|
| `--seed 941 --faults 300` | 348 | 645 M | 1,800 | 0 of 15 |

Hosts send 300,000 events/s each; there are 18 unless the table says otherwise.

| Case | Target | Measured |
|---|---|---|
| `failover`, on four stitchers, each killed in turn | Acknowledgements in 3 s, fresh answers in 5 s | 1.2 to 1.4 s, and 1.4 to 1.5 s |
| The same, each frozen | The same | 1.4 s, and 1.4 to 1.5 s |
| `late-30s`: one host 30 s behind | Memory within 10% of a run with no lag | 182 MB against 174 over three stitchers: +5% |
| | Others' answers fresh, nothing final early | Newest answer 1.3 s old at p99; none early |
| | The backlog seals at five times real time | 46 times |
| `late-10m`, 9 hosts: one is 10 minutes behind | The same three | 141 MB against 138; 1.4 s and none early; 106 times |
| `late-full-disk`: a silent host, and others refused for lack of disk | No deadlock | It keeps answering. 12 s after the host returns all is sealed and balanced, and no disk is full |
| `overload`: three times capacity, then every stitcher restarts | No crash, memory within the limit | A peak of 139 MB, of 512 |
| | Produced = acknowledged + spooled + lost | 327,720,519 = 107,784,514 + 35,651,332 + 184,284,673, and `audit` agrees |
| | At capacity, the answers of `--input` | The same audit, windows and last 10 s of requests; older ones expire on its small disk |
| `collector`: frozen, then killed | No error or stall in the application | None: round trips at p99 take 0.10 ms untraced, 0.08 frozen and 0.08 killed |

- The failover load is 5.4 M events/s, which is well below what those stitchers can take.
- The memory compared is the peak while the host is behind. Sealing the backlog runs at full speed, and then takes
  about 120 MB a stitcher, within `--memory`.
- For `overload` the stitchers share one core and have 400 MB of disk each, and each host has a spool of 4 MB.

Checksums
would stop random bytes at the door, so an input describes sound data and then the damage to do to it. The slicer's
target checks that every event is booked once, and that a checkpoint changes nothing.

## Later runs of the rig

Release 0.1.0 passed all 15 rounds of `--seed 941 --faults 300`: 348 faults and 645 M events. With sealing by bookkeeping and moves that need no etcd (about 0dca815), the first run,
`--seed 2711 --faults 100`, passed its 6 rounds: 127 faults and 258 M events.
