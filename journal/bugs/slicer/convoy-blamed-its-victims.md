# In a convoy, `why` named the wrong endpoint as the lock's holder, or none

**Found by** the outside check of the [groups of holders](../../slicer/groups-of-holders.md), before any release had them. 48 clients of `/export` each slept 2 ms under a mutex. `/home` only passed through it, and slept 50 ms afterwards. 0.6.0 said "while GET /export has the lock". With groups, the verdict lost those words.

**Cause.** A group has no tid, and only a tid leads to the request that a holder worked for. `FindBlocker` guessed instead: any request that had waited for the same lock was a holder, for as long as it did anywhere what the group was seen doing. So a victim's sleep outside the lock counted as a hold. The test of that rule had no victim that both waited and slept.

**Fix.** The guess is gone. The slicer leaves a few light holders out of the groups, drawn in proportion to their time: one for each lock or kind of wait and each thing that its holders did. `FindBlocker` follows these witnesses to their requests, as it does any thread, and shares out the groups' time as theirs falls. Time with no witness goes to no endpoint. The draws are hashes of the wait, so a replay gives the same hops.

**Rejected,** on paper. Capping each request's claim at a 32nd of the wait still blames victims that outnumber the holders. Leaving out the requests that slept for longer than that loses a culprit that also sleeps after the lock. Stacks cannot tell two sleeps of one function apart. Recording each hop's own holds would be exact, but changes the format of hops.

**Cost.** A few more segments in a grouped hop. With 500 threads on one mutex, three stitchers took 0.31 cores, as before, and at most 102 MB. The endpoint now rests on a sample from up to 32 waiters, so one with close to 60% of the held time may be named in one run and not in the next.

**Tests.** `Convoy.EachHopNamesALightHolderThatReallyHeldItUp`, `Scenes.AGroupHoldsALockForTheRequestsOfItsWitnesses` and `tests/live/verdicts/convoy_blames_its_victims.py`. Each failed before the fix.
