# A gateway that was given up still made requests that nobody made

Found by an outside check of the fix for the silence limit. Its callees became final, complete requests: all of them if it served on one address and called from another, and those of the last window before every return.

**Cause.** A lost host was known only by the addresses at which it served. And it counted as traced again one window early, since the test looked at the records that were visible and not at the request's own window.

**Fix.** The slicer also notes the addresses that a host calls from, and a host counts as back from the window after its first. Calls to a port that it had never called are still taken for requests. Holding back every hop from its address would hide the real requests of an untraced client there for an hour.

**Cost.** The slicer keeps its host's calling addresses, and a few real requests in the window of a return can be `unclaimed`.

**Test.** `LostCallers.AreKnownByTheAddressThatTheyCallFromUpToTheirReturn` and `Slicer.AStreamThatBreaksOffTellsWhereItCalledFrom`. `LostCallers.AreKnownAtAPortThatTheyHadNotCalledYet` shows what is left.
