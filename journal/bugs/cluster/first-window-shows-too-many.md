# A new cluster's first window showed too many provisional requests

**Found by** the simulation, in one of about 6,600 new seeds: 7106631.

**How it showed.** Messages were lost, etcd was away, and a zone lost power, all in the cluster's first 12 s. Its first window then counted 15 requests from outside, of 4 that were made. It was not yet final.

**Cause.** Traced in 0.5.0, where the seed still fails, by logging each step's lacks and each root that passed. `order-1` had sent three batches, and no call was among them. That release presumed that a late host had ended there, and did not count a presumed end as unread. So only the roll could doubt its callees, and the roll knew no guise of a host that had made no call. Eleven hops at `ledger-2` passed for requests.

**Wrong guess.** That a collector was not yet on the roster. All five were.

**Fix.** The seed stopped failing when presumed ends went with the old join. The same hole stayed in stored windows, as in seed 20980 of `simulate --late`, until [the roster's gaps reached the linkers](../../join/outside-needs-a-fact.md).

**Test.** `Origins.HostsThatDieBeforeTheirFirstWindowOrCallAddNoStoredRequest`, which counts provisional windows too.
