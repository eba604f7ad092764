# A restore went unreported, on the word of an empty disk or of a collector that was cut off

**Found by** the outside check of the operator's tools.

**How it showed.** About 9,500 acknowledged events were gone, and `audit` listed nothing as missing. In one case a stitcher with an empty folder had started before the restored ones, and a revoked host got back in. In the other the only collector had been cut off since the copy was made.

**Cause.** Both were taken as witnesses that nothing had happened since the copy.

**Fix.** [Only members that must have known can vouch](../../cluster/who-may-go-on.md#who-may-vouch-for-a-copied-folder).

**Cost.** A move of all folders at once is listed as a restore even if collectors run through it. So is a move of one folder of three while another stitcher is down and nothing is being stored, until that one returns.

**Tests.** `Losses.OfARestoreAreNotDeniedByStitchersWithEmptyFolders`, `OfARestoreAreNotDeniedByAStitcherThatMissedTheLostTime`, `OfARestoreAreShownByAStitcherThatWasNotPutBack` and `ACollectorThatRunsThroughARestoreLetsNoRevokedHostIn`.
