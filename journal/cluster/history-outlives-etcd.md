# History outlives etcd

**Problem.** Only etcd knew what was final. If it lost a write, stitchers stopped, or missed it and changed a final result. If it lost its disks, the results were gone, though every block was still there. A restore was guessed from files' birth times and a vote of the members, so snapshots of whole disks went unseen, and a moved folder was called a loss.

## When a seal is shown

| Option | Verdict |
|---|---|
| Most members sync the proposal, and then etcd takes it | Readers would not change. But two proposals with one number can each reach a majority, and a rebuild cannot tell which won. That needs a second consensus |
| Gate only the answers | Owners would free records for a seal that a rebuild then lacks |
| etcd takes it, most members sync it, and then anyone uses it (chosen) | One more round trip for the coordinator. Each node already synced a small file for each seal |

Two things must not wait. `read_before` rises at once, or a new stream could begin in time that the seal has read. And the state is not held back with the seal: marking members down, or `drain --force`, is what brings a majority back.

Half the members will do while the rest are marked down, because a cluster of two zones must outlive one. A rebuild needs more than half, so the two always share a member.

## The rebuild

The member that knows most writes its own memory, so nothing is transferred. etcd's revisions start again after a wipe, and heartbeats compare them. We could have put a generation beside each revision in every message. Adding it above the low 40 bits, in one place, left all those checks as they were.

A member that never read the lost seal sees nothing wrong, and could seal again under the same number. It cannot show that seal, because each majority has a member that holds the other. So the mark that `stitch etcd --recover` left, and the wait for every member, are deleted.

Only the state and the seal are kept. Streams' marks are declared forgotten, as old ones are anyway, and those of streams that may return are written again from the state. Enrolled names, followers' places and the join's notes on idle hosts are lost. Revocations are in the state.

## Proving a restore

A seal's number alone proves too little: the restored cluster seals on, and passes that number before a collector that was away returns. Times would do, but one wrong clock would end every certificate. So the state lists the stitchers' starts, each with the seal that it found. A restore ends every process, so the lost history branches off at one of them, and a signed seal beyond it is a proof at any later time. The clock only picks the start when the lost history had restarts of its own.

A copied folder is a suspicion. It ends certificates and is listed as missing, as before, until one witness lifts it: a member on its own folder, or a collector that heard the cluster up to its stop and has run since. A witness that was cut off can lift it wrongly, and any other collector then proves it.

A restore of whole disks that no collector outlives still leaves no trace.

## What the tests found

- At first a collector's token also had the state's version and the latest start. Seed 1003 rolled etcd back past a change that one member had read and no seal had used, and the token then "proved" a restore that never was. Only what most members have synced may be signed, and that is the seal.
- A node that had not yet joined signed an empty seal, and the collector gave its proof up for that.
- A full disk refused the history, so no seal was shown, and only a seal frees space. The file is now exempt from `--disk`, and twice its size is kept free.
- Still open, from one seed in 500: after a power cut, two of five stitchers return first to an etcd that has lost only what they never read. They can show no seal, but they move streams and acknowledge batches. The rebuild then drops their branch of the state, and those events count as `copies_lost`. A placement would have to be synced by a majority too, and then a minority could not take batches at all.
