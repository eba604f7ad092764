# Who may go on from what etcd has

Three bugs had one cause: a stitcher took its own ignorance for evidence. An empty folder founded a cluster, or vouched for a restore. Half of the members went on from an etcd that had lost what the other half did.

## An empty folder in an empty etcd

A first start and a lost machine look the same to it, and the survivors may be away for any time.

| Option | Verdict |
|---|---|
| Wait a few seconds before founding | Fails when the survivors are slower |
| A flag for the first start | Every install needs a new step, and a flag that is left on is the same bug |
| Found at once, and give way later (chosen) | Safe while the new cluster is *blank*: it has taken no stream |

So the survivors rebuild over a blank cluster as over an empty etcd, and its members start again as new ones. The rest keeps it blank. Collectors used to go over to any cluster that had answered in their own one's place for 60 s. They now tell it how many members theirs had, and it turns every stream and question away while it has at most half as many. It does the same while the old stitchers call.

With two members, or two zones, the survivors are only half. They may rebuild once the others' addresses are seen to have empty folders, since there is then nobody left to hear.

**What is left.** If no old stitcher or collector calls, nothing shows that there was a cluster. The new one then answers that it has no data, and a new collector or a replay ends its blankness. Both clusters then have data, and the old stitchers stop with their folders intact.

## New addresses

No member can register while etcd is in ruins, so none learned where the others had gone. Each now leaves its address in the ruins, under a key that the rebuild deletes.

## Halves

The first idea was to let collectors decide, since each acknowledgement comes with a signed seal. That works in one direction only: a collector can show that the other half went on. To show that it did not, *every* collector must be heard, and in a real loss of a zone half of them are dead. A majority of the collectors would do only if the first half had to ask as many, which fails for the same reason.

| Option | Verdict |
|---|---|
| Always demand a majority | Two zones no longer outlive one |
| Collectors alone | The same, whenever the zone takes hosts with it |
| Let only the half with the lowest id go on | Safe, but only one of the two zones may be lost |
| A lease: the half that goes on first waits for longer than the other may miss etcd | Safe with no gap. But each takeover of half then takes 7 s in place of 1 s |
| A half goes on if etcd has answered it throughout, or every collector agrees (chosen) | See below |

To go on alone, a half must first mark the other down in etcd. A half that has kept reading would have seen that, and then sees the loss. So the question arises only after a restart, or a break of over 6 s, which is longer than etcd's election. Then the half needs a majority, all collectors, or `drain --force`. The usual loss of a zone costs nothing.

**What is left** is the gap that the lease would close. Within 6 s one half must go on and die, and etcd must be put back, while the other half runs and cannot reach it. And no collector that the first half served may reach the second.

A seal was signed when a call arrived, so an acknowledgement could come with a seal from before it. It is now signed with the reply.

## Who may vouch for a copied folder

Any member that had joined before the copy's start could end the suspicion of a restore, and so could a collector.

- A new folder now counts only once it has run beside an old one.
- Reading the code showed that an old folder proves little too: its stitcher may have been down for all of the lost time. So it takes most members, or one that has watched seals being made with no break since.
- A collector's word is gone. We looked for a way to keep it, since it let all folders be moved at once with no entry in `missing`. But a collector whose calls fail cannot tell a stopped cluster from a cut: a firewall that rejects gives the same error as a closed port. Such a move is now listed as a restore again, as the manual says, and `readers/moved_folder` is removed.
- A stitcher that was not put back now proves a restore, as a collector does.

## What the simulation found

`simulate --amnesia` wipes etcd or rolls it back beside the other faults. It also empties a member with it, moves members, and drops the replies to a stream's last batch. Its chronicle of the roster had to become a tree, since etcd's history now forks. It is a mode of its own, so that the seeds which older tests name keep their faults.

- **Seed 89.** A round of comparisons waited 3 s for a dead member. Meanwhile etcd was rebuilt and wiped again, and the old answers made a sound member stop for good. A round now counts only for the loss in which it began.
- **Seeds 192, 285 and five more of 500.** A node's registration was lost, and it took the state without it for proof of a copy of its folder. It now starts again.
- **Seed 16.** Of two members one was emptied and then moved. Nothing shows which disk it replaces, so the other needs `drain --force`. The simulation no longer moves emptied members.
- **Seed 900116.** A history that could not be read stops the stitcher, whose next start tries again. The message now says so.
- **Seed 900192, not mended.** A drained node stops as soon as it reads that it has left. If etcd loses that write at once, it is a draining member again. It holds nothing, and is removed again, but it counts towards a majority until then.
- **Seeds 910136 and 910415, not mended.** Each was a cluster of two that could not rebuild. In the first one member had lost its history, and in the second it had just been drained. Both need `drain --force`. Letting a member with no history wait and count as heard would mend the first, but a read error at its start would then cost its memory too.
- **Seed 931320, not mended or fully traced.** A member on a damaged disk joined the older etcd, and stopped since its logs were ahead of that seal. It needs a start after the rebuild.
- **Seed 930019** broke the chronicle: a write landed in a store of an earlier generation, which seems to have had the same revisions.

Of the last 2,700 fresh seeds five failed: these four, and 931635, another drain. The test in the gate leaves out drains and full or failing disks, or these known bugs would make it depend on luck. `simulate --amnesia` still draws them.

Folders with flipped bits are left out of this mode: a history that has lost its end counts like a whole one.

## What the outside check of these fixes found

- **A new folder undid a majority.** It was left out of the votes but not of the members, so two of three became two of four, and the cluster stopped. It now counts neither way. `History.ANewStitcherTakesNoMajorityAway`.
- **Being all that lives proves less than we thought.** The half that is marked down can start, register, and go on by the collectors' word. If etcd loses that, the first half is again all that lives. It ignored the collectors' later seal, and lost 23,342 events or locked the other half out. Collectors now overrule it, and get 3 s to call, which such a half now waits at its start. So the promise's exception is wider than 6 s: if no collector that the other half served is heard, this half still goes on. `History.AHalfThatWasAllThatLivedStillHeedsCollectors`.
- **A collector counted its cluster's members only once.** One from the first days took an empty stitcher for a whole new cluster. It now counts every 3 s, and notes a change in its spool. A collector that was stopped cleanly keeps no note of its cluster, and is still like a new one.
