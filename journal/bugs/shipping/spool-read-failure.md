# A failure to read a spool file deleted it

Found by the outside check of the collector. With files made unreadable for a while, 34,470 sound events went as one `unclean_end`.

**Cause.** `Spool::Read` gave an empty list for any error, and an empty list meant damage. A lack of descriptors was enough.

**Fix.** A read is tried again each second. A file counts as damaged only if the folder no longer lists it, or the device has answered `EIO` 60 times in a row. The cost: a file that stays unreadable for another reason holds up its stream until someone mends that. It keeps other streams waiting for 30 s at most.

**Test.** `Losses.FilesThatCannotBeReadForAWhileAreKept` and `Losses.AFileThatTheDeviceHasLostIsPassedOverAndCounted`.
