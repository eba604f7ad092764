# Zones

**Problem.** Two copies on two stitchers survive one disk, but not one zone of a cloud. We killed three of nine stitchers under 54 hosts of 300,000 events/s, at 55% of their CPU quotas, and gave them up after 20 s.
These are real processes on loopback, on a machine whose load was 70 to 130.

| | 0.3.0 | With `--zone` |
|---|---|---|
| Acknowledged events lost, of 1.7 billion | 1,058,765 | 0 |
| Stored results | Some lost | All kept |
| Questions that failed | 5 of 6 | 0 |
| Final results' lag after 80 s | 53 s | 1.6 and 1.7 s, in two runs |
| Answers' age at p99, where we wanted under 5 s | 6.5 s | 6.4 and 6.5 s |

The age is missed. Six stitchers at 90% of their quotas take over streams and make copies at once, and every phase of the join waits for the slowest. That is for [the linker](../join/linking-and-assembly.md).
One more run was void: the program that plays the hosts was starved and 24 s behind, and answers were 16 s old before the fault. It lost nothing either.

## What must be apart

A stream's owner and follower; spare copies of spent batches; the two holders of each piece and residue; repairs; the topology; and the watchers. The seal waits until a stretch's copies are apart, if the stitchers that can join span zones.

| Choice | Why |
|---|---|
| A stitcher with no zone is in one of its own | Clusters without zones behave as before, with no second code path, and zones can be given one restart at a time |
| While only one zone is up, both copies are made there | The other option, to refuse, stops a two-zone cluster just when it is needed. The copies move apart later |
| `status` tests the facts, and not the flags | A zone may be lost only if every stream has a trusted holder outside it, a survey found all results apart, and enough members are left to mark it down |
| The chart reads the zone from a label of the pod, or makes a set for each named zone | Reading it from the node needs a token for the API, and no pod has one. Kubernetes copies that label from 1.35 on |

The chart's first version gave collectors only the addresses of the set with no zone, which the manual says to leave empty. Its test now checks them.

**Tests.** `Zones.*` destroy a zone at the first moment at which `status` allows it. Two in five random seeds have zones, whose power is cut or whose disks are wiped among the other faults.
