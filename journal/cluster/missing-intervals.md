# A loss with no number has a host and a time

**Problem.** A collector that is destroyed with its spool was one `unclean_end`, which does not say what to distrust. A restore lost a pod's closed stream without a trace. A collector that died before its first batch was not counted at all.
No fix can give the numbers, since all that knew them is gone.

| Question | Choice | Why not the other |
|---|---|---|
| Estimate the number from the host's rate? | No, give the interval | The audit's counts are exact, and one guess would spoil their sum |
| Store a list? | Derive it from the tenures that `status` keeps | An entry must go again when a silent stream returns, or when a death is taken back |
| How does a cluster know that it was restored? | Each folder has an empty file that is named for its own time of birth, which no copy keeps. Most members starting on copies at one seal is a restore | A copy and a long stop leave the same bytes. Inode numbers are reused. One copied folder is only a move |
| And a snapshot of whole disks? | A running collector shows it, by a stream that the cluster has forgotten | Nothing else differs. With no such collector it stays unseen |

A lone stitcher whose folder is moved to another disk reports the time of the move. That errs on the safe side.

## A reboot or a clone

A collector with a known name and a new boot was taken for a reboot, and ended the old stream. If it was a clone, and the original was cut off, the original's backlog became `late`.
Collectors now state the firmware's id, or else a network card's fixed address. `/etc/machine-id` would not do, since it is copied with the disk.
Only the same machine ends a stream at once. The price: after a kill, a replacement with the same name holds up final results until the silence limit, or a `retire`. We chose time over loss.

**A wrong step.** With the interval in place, we deleted the rule by which a restore counts the events of collectors before 0.3.0. But those had a number, and an interval says less. The rule and its tests are back.
