# Hosts that were sending were given up as silent

Found by the outside checks of the core and of clients' records. A full disk, or a cluster clock that stepped back, ended 6 of 12 live hosts. A lead added a collector that reaches every stitcher but its owner.

**Cause.** Only a batch that was taken, or a call that waited to its end, reset the timer. A quick refusal did not. And a stream moves only when its owner fails for the other stitchers.

**Fix.** Any call that the cluster turns away resets the timer. A collector whose owner does not answer sends through another stitcher, and probes the owner until it does. Moving the stream was the other way, but one bad link would then steer the placement. Released collectors cannot take the detour.

**Cost.** A host that is refused holds up final results for as long as it keeps calling. A detour takes one more hop.

**Test.** The three tests of `Silence` whose hosts are sending.
