# Every way in which a stitcher deletes, and its evidence

Deleting cannot be undone, so each path was listed and held to the strongest evidence at hand.

| Path | Needs |
|---|---|
| A floor rises by age | That much of the node's own running time ([why](../bugs/cluster/fast-clock-deletes-results.md)) |
| By space | New results, a drain, or ten minutes after a member was given up. Never the copies of a member that is away ([why](../bugs/cluster/repair-pushes-out-history.md)) |
| For a small file system | Too few other stitchers with room, and two minutes of readings, also after a start ([why](../bugs/cluster/restart-on-tight-disk.md)) |
| For results that are not sealed | Their bytes on the disk. They take the place that they will have once final |
| For a write that frees space | 6 s of refusals, with retired logs and pending results already gone ([why](one-disk-account.md)) |
| Graphs, so that summaries can be thinned | Summaries near the end of their room ([why](../bugs/cluster/deleted-not-thinned.md)) |
| Past 5,000,000 eras | The catalog would not fit into one reply of etcd. Four weeks have fewer windows ([why](../bugs/cluster/restarts-expire-history.md)) |
| A file of final results goes | A seal of this cluster with a floor past it |
| A failed attempt's file, or a residue | A seal with its number, which does not list it |
| A stand-in | Two other verified copies on members that stay, neither a stand-in |
| A file that was compressed | Its synced replacement |
| A file with no whole block | That it was read without an error |
| What provisional answers show | A seal past it, or its share of the disk being full |
| A segment of a log | That no checkpoint, window or batch in it is needed |

All releases have the same shares of `--disk` for final results, so an upgrade deletes nothing to fit.

## What was left

Nothing is deleted for the logs, the heap's overflow or files that cannot be removed. Results that wait for the seal do take the place of the oldest graphs, as they would once final.
