# A garbage collection that was the whole rise had a part of it

**Found by** the outside check of real estates, and by the suite's `tomcat_collection_pause`.

**How it showed.** Behind HTTP/2 the pause had 37%, and later 18%, with the rest under waits that named nothing. In Tomcat it had 57 to 70%, and the collector's own threads the rest.

**Cause.** A lock whose holder was paused gave its time to whoever had waited on that host. Only requests' own waits were looked at, and those were mostly idle threads: the pause itself was in followed waits.
Where many threads took turns, the summary had also forgotten the host. And one pause has two kinds of wait, which were two causes.

**Fix.** Followed waits count too. A holder's wait in its own tier is on its own host. A host's waits for a collection are one cause.

**Result.** Tomcat has 97%. Behind HTTP/2 the pause is first with 54%. There 35% is still the proxy's wait, in a recording with many calls under other requests: see `estates/pause_behind_streams`.

**Cost.** None.

**Tests.** `Why.JoinsTheWaitsOfOneCollection`, `Why.LeadsALockOnToWhatOtherWaitsMetThere`.

**Tried beside it.** In `pages_come_from_disk`, hundreds of threads wait for Python's lock while its holder has a page fault. Passing that time to the disk gave it 33%, and left the lock's convoy first with no reason.
That says less than "82% the lock, because of page faults", so it was undone.
