# The deep audit had no verdict after two disks were replaced

**Found by** the independent check, in 9 of 10 rounds that harmed two disks.

**Cause.** Repair copied what the seal and the answers need. Spent batches are only for the deep audit, so each lost disk left some with one copy, and the next with none.

**Fix.** When the members' epoch changes and none is away, or one drains, each node lists its logs, strikes out what another staying member lists, and sends the rest to the next member. That keeps them in logs of their own, in room that nothing
else wants. `repairing` and a drain wait for it, for at most `--keep-events`.

**Options.** Sending all of a node's logs needs no lists, but doubles them with each change. Remembering each tenure's partners does not outlast a restart, and misses a disk that was damaged or put back.
In the ordinary logs, the copies would be held live by the batches beside them, and count toward `disk_full`.

**Cost.** Every restart, join or departure makes each stitcher read its logs once. A lost disk adds up to a minute of each of its streams to the repair, about 30 MB a host, at no more than half of the link.
A copy lasts up to twice `--keep-events`. Where the logs' share is full, none is made.

**Tests.** `SpentBatches.OutlastOneNewDiskAfterAnother`, `MoveOffTheOnlyStitcherBeforeItLeavesAndStillExpire`, and `disks/deep_audit_after_new_disks`.
