# After a collector was killed and restarted, its host's calls stayed `unclaimed` for an hour

**Found by** the outside check of the clients, in work that was not yet released.

**How it showed.** A host had once served a request on its admin port. After the restart, 0 of 100 calls of its batch job were listed as requests.

**Cause.** "Traced again" was judged for each port that the host had served, and one quiet port kept the whole address lost.

**Fix.** Any one of the ports that the dead stream served is enough. We first judged it by address, and the check of that fix showed the cost: with two collectors on one machine, the living one vouched for the dead, whose callees became requests.

**Still open.** A host that serves no request on any of those ports after the restart gives the join no sign.

**Cost.** None.

**Test.** `LostCallers.TheirCalleesAreNoRequestsUntilTheyAreTracedAgain`.
