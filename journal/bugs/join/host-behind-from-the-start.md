# Callees of a host that was late from its start were provisional requests

**How it showed.** Outside checks saw a provisional window with a request too many, twice, and could not repeat it. The scripted tests counted requests, but the random faults did not.
Once the simulator's checker did, 8 of 2,000 seeds failed, with up to 8 requests for 1. So did a scripted test of disks, in which a gateway happens to be 3 s late.

**Cause.** A stream's first windows tell who its host is. The coordinator took a stream for known once it had *sent* those. But the fresh join may have gone on without them, as after a restart of the stitchers.
Then the host is on no roll until it tells again, 16 s later, and nothing put its callees in doubt.

**Fix.** Each stretch records which tenures its own era has not met, and a successor goes on from that. While one of them is missing, a root is from outside only on a host that has had such before.
Working it out from the lacks would not do: a repair can seal the first windows while the lead still goes on from a residue without them.

**That was too wary.** In a new cluster no host has had requests yet, so with a host that was always late every root stayed `unknown`. A skip ahead did the same whenever its quick survey missed one part of the residue, and `why` then reported an outage.
Now any one part will do for a skip, and a wary lead starts again from the seal's roll once that knows more. `LateHosts.RequestsAreCountedOnceTheSealKnowsAHostThatIsAlwaysBehind` covers the second; the first has no test of its own.

**Not explained.** The sightings of just one too many, such as 591 of 590 while 248 hosts died, probably have another cause: the check leaves out trials in which hosts are given up. Two untested guesses: a presumed end closes a hop
that has replied in part, which is then not marked as cut; and a cut root that waits past its step loses its mark as presumed.

**Tests.** `Checker::CheckNoRequestIsInvented` in every trial in which no host is given up, and `LateHosts.ATierThatIsAlwaysBehindMakesNoRequestsOfItsCallees`.
