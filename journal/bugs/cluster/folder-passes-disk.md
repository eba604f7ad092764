# A data folder reached twice its `--disk`

**Found by** the outside checks of the core and of clients' records, and by the simulation once its seeds changed. A fast replay of slow requests took a folder to 228 MB of 100 MB.
With a late host, 16 seeds of the simulation peaked at 88 to 132%.

**Cause.** Each step of the join stores a whole residue, and on a nearly full disk each job of a slicer stores a checkpoint. Those that they replace were removed by timers, after 0.2 to 1 s,
and a backlog replaces them many times in that long. Nothing held back the next step, the seal's own residue counted against nothing, and the logs were lent the room that the next residue needed.

**Fix.** The logs are swept whenever a segment fills. A step that does not fit sweeps at once, and waits up to 2 s for room. It is then refused, and provisional results keep only their slow graphs for a while.
The step that the seal waits for is never refused, since only the seal frees space. The same seeds now peak at 83 to 96%.

**Cost.** On a disk that is too small for them, steps no longer overlap. A folder can still pass `--disk` if two residues, the summaries and the logs do not fit into it.

**Test.** `Retention.CatchingUpOnALateHostKeepsToTheDiskAtEveryMoment` in `lab/sim`.
