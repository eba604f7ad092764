# After a restore, a stream that had long been delivered held up the seal

**Found by** an outside check of the fix for [killed streams](restore-loses-killed-streams.md).

**How it showed.** A collector ran at a cold copy, was killed and restarted on its spool, and ran on through the restore. Nothing became final until `--silence-limit`, 15 minutes by default.

**Cause.** The restored cluster had the first stream as open. The successor named it as `inherited` in every open, also once it had delivered it. So the cluster waited for a delivery that would not come again.

**Fix.** An open names only the streams that are still to be delivered, or are left to a maker that runs elsewhere. The cluster ends the other as `replaced`, and its receipt gives the number of events.

**Cost.** None.

**Tests.** `Losses.AKilledStreamHoldsNoSealIfItsHeirRunsThroughARestore`, and `clusters/restore_holds_seal`.
