# A drain took the leaver's own disk for the newcomer's

**Found by** the third outside check of the operator's tools.

**How it showed.** The only stitcher was moved to a machine whose `--listen` was left at 127.0.0.1. `drain` said "drained" after 2 s, and none of 2,691 sampled requests was left.

**Cause.** Results count copies by address. At the newcomer's address the leaver reached itself, and so saw a staying node with everything. A newcomer is live for some seconds before anyone has called it.

**Fix.** Every call of the results plane names the member that it is meant for, and another refuses it. So the second copy of a step cannot land on the first one's disk either.

**The same mistake elsewhere.** Heartbeats and the copies of batches already name their node. A reader's survey does not, but an echo there only makes results unknown.

**Cost.** Ten bytes and a search of the members for each such call.

**Test.** `Strangers.ALeaverThatReachesItselfAtTheNewcomersAddressStays`.
