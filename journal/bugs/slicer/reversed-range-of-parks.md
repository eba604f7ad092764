# One request to a Java server crashed its stitchers, and again at each restart

**Found by** the outside search for crashes. A server with virtual threads began a stream of events, and read the rest of the request's body 0.3 s later. Another request's virtual thread slept in between. The stream's owner died of SIGSEGV, and so did the next owner. No host's results were stored from then on.

**Cause.** `WalkParks` took the parks from the request's last read to the hop's end, by two separate binary searches. A feed that its client leaves ends at its first write, which here came before the last read. With a park between the two the range ran backwards, and the loop read off the front of the vector.

**Fix.** `Between` in `base/core/sorted.h` starts the second search at the result of the first, so a range can be empty but never reversed. All 164 binary searches in `src/` were listed, and the pairs that make a range were read. The others either chain their searches already, or have bounds that are in order by construction.

**Cost.** None.

**Test.** `Parks.OneAfterTheReplyAndBeforeTheRestOfTheRequestIsNoPartOfTheHop`, which crashes without the fix.

**Recovery.** Three stitchers of 0.6.0 were given the recording beside three simulated hosts. Two died, and final results fell 28 s behind. All were then restarted with this fix. Results were fresh 2 s later, the audit balanced with all 497,701 events, and the host's 70 requests were listed as offline, the one that had crashed them too.
