# What arrives late goes to a supplement

**Question.** Events arrive for windows that are stored. A stored window never changes. Where do they go?

They used to be counted as `late` and dropped. A host that was given up got a new tenure with a new slicer when it returned, so it also lost its open requests and what it knew of its connections. Nine known issues were ways to get there, and each earlier fix had narrowed one race.

## One slicer for life

| When a host is retired or given up | Against it |
|---|---|
| End its tenure, and begin another if it returns | The new slicer starts blind |
| Flush the slicer, and let it go on | Its records then depend on when the planner acted, and not only on its batches |
| **Park the slicer, and end a copy of it for the tail** | A checkpoint stays on disk for a day |

With the third, a stream's records are the same whatever the cluster does, and the only decision is who reads each window's record: the join, or a supplement. That is what lets a generated test compare results and supplements with an offline run, hop by hop.

Parked checkpoints have a log of their own. In the shared one each pinned a whole segment.

## What a supplement holds

Linked pieces would be quicker to read. But they depend on which other hosts are late too, and on when those return. Raw host windows depend on nothing else, need no new format, and are joined with the stored requests by the ordinary linker when somebody asks.

Owners offer supplements to the coordinator, and the seal lists them. Listing them in the control state would have needed a second rule for which blocks count, when they are repaired and when they expire.

## One list of hosts that were heard

Opens that etcd had not taken, warnings of such opens between stitchers, and refused hosts were three lists in memory. They are now one, synced to each stitcher's folder. It still matters, since it keeps a newcomer's events out of a supplement. But a race that it loses no longer loses events.

## A dead host's last moments

The join has not read a silent stream's last 0.65 s, or its open requests. 0.5.0 ended the slicer and put them into the windows. They are now the supplement's tail, and `late`. We looked for a way back.

| Option | Against it |
|---|---|
| End the slicer at `retire` | A host that returns loses its open requests, which was a known loss |
| Let the join read the tail, and go on from the parked slicer | A request that was open is then stored twice, once cut off and once whole. Stored windows cannot give the first back |
| Let it read only the hops that have ended | A hop takes events for 0.5 s after its reply, so few are left |

The events are counted, `show` and `--late` have them, and the deep audit now checks the tail too. A death that is proved before the wait is over, and a `revoke`, still end the slicer into the windows.

## A replay that resumes

A stopped `replay --shift` is passed after 10 s beside other hosts. It keeps its slicer and its times, so what it sends for stored windows is a supplement, and `--late` has its requests whole. It used to go on in real time, and so kept everybody's results as far behind as it had paused. It now sends what is overdue at once.

## A newcomer at an upgrade

The seam books whatever the slicers hold and the total lacks as `background`. A stream that opened behind the seal just then held events that no total had, since they were bound for its supplement. The audit was left some 30 events open in 3 of 5 live runs. Such a stream is now left out of the seam. No released cluster has other gaps, but the next release's seam must count from where each stream's supplement stands.
