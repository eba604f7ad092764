# A disk that was nearly full for 3 s lost a late host's whole spool

**Found by** the outside check of the core from clients' records. A host had been cut off for 95 s when another program briefly filled one of three file systems. It was given up within 0.5 s, and 19,132 events were `late`.

**Cause.** The 90 s timed the silence, but one heartbeat was enough for the shortage. Nothing asked whether other disks had room. The wait for a refused host had the same flaw.

**Fix.** Both now ask `Peers::IsHeldBack`: a stream's owner or follower must have been full for a minute more than it had room. After 20 s, streams leave a stitcher whose own data takes under a fifth of its `--disk`, if few are in that state.

**Cost.** When a dead host really fills the disks, the others spool for a minute longer.

**Test.** `Silence.ButNotForAShortageThatPassesOrThatOtherDisksCanMakeUpFor`.
