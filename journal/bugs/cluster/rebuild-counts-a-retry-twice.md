# After a rebuild of etcd, a closed stream's batches counted twice

**Found by** the outside checks of the core and of the operator's tools, and by the design review.

**How it showed.** The reply to a collector's last call was lost, so its spool kept those batches. etcd was wiped and rebuilt, and the next collector sent them again: 204 events were in a final window and in a supplement, and the audit balanced. A disk image with such a spool doubled 9,483. A resumed replay no longer knew which of its streams had closed.

**Cause.** A stream that closes leaves only a mark in etcd, and the rebuild dropped those.

**Fix and cost.** Marks are in [the registry](../../cluster/what-a-rebuild-keeps.md).

**Tests.** `History.AStreamWhoseLastReplyWasLostCountsOnceAfterARebuild`, `Rebuild.LetsAResumedReplayKnowWhichOfItsStreamsHaveClosed` and `simulate --amnesia`.
