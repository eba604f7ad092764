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
- One seed in 500 lost acknowledged batches, and the test was given an excuse for it. The next section removes both.

## Holders are kept like seals

Only seals were synced by most members. A stream's holders were known to etcd, and to whoever had read it. If etcd lost that write, a rebuild could take a state without it, and the batches on the new holders counted as `copies_lost`. A new test lets some members miss a few changes and then go on from the older etcd, with new hosts on both sides. It lost batches in 2 of 48 seeds.

| Option | Verdict |
|---|---|
| After a rebuild, take every member for a holder of every stream | Five lines, and right for moves. But a stream that was opened on the lost branch has no tenure to hold |
| A member that returns enters its own tenures again | By then the collector has reported the loss, and the windows are final |
| Confirm each state by a round of its own | A rebuild must then tell which of two states was confirmed. Versions do not say, since both branches count up |
| Write the seal anew with the change (chosen) | A seal is written only once the last is confirmed. So a branch is at most one turn ahead of what most members have, and the rebuild's choice stays as it was |

The seal's key got a `turn` beside its number, and names the state's version. No batch is acknowledged under holders that the shown seal does not cover, and the earlier holders keep their copies until it does. That costs an open or a failover one round of syncs, and no write to etcd. A minority can no longer take new streams.

Two first attempts failed older tests. An owner that stayed inactive until then turned its first calls away, so it now takes batches and only holds the answer back. And a change that met an unconfirmed seal needed a second write, so a stream stood still if etcd went away in between. The change now waits for that seal.

Reading the code showed one more hole. A member that had read version 11 and then slept applied the other branch's version 12 to it. Each change now names its parent.

A thousand fresh seeds then found two more, each once. Members that had agreed to a rebuild went on again when the store changed, and the rebuild dropped what they had confirmed meanwhile. Its claim is now on the store as it was before they were asked. And a stream's epochs were used again after a rebuild, so the planner took its owner's reports for old ones.

**What is left.** Exactly half of the members may go on, so that a cluster of two zones outlives one. If one half goes on alone, etcd loses that, and the other half then goes on alone, both have acknowledged. Only etcd could have told them apart.

## A collector's word clears no revocation

A collector that ran through a move of all folders lifted the suspicion of a restore, and with it the end of the certificates. But it knows only the seals up to its last call. One that was cut off, or a `revoke` in the last half second, let a revoked host in. Asking every collector does not help, since all may have been cut off. So its word now only takes the period off `missing`, and hosts enrol again as they did in 0.5.0. A member on its own folder still clears both.
