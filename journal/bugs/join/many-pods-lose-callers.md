# A dead host's callees were requests, if it had many pods

Found by an outside check of the records. One collector traced 20 addresses that each called 6 ports. After its death, 763 hops of the back end were listed as requests.

**Cause.** The slicer kept 64 habits, first in and first out, and filled them with the product of served endpoints and called ports.

**Fix.** `slice/outreach.cc` keeps the three facts apart: served endpoints, ports called for requests, and the address and port of each connection opened. Each has 4,096 places, and forgets what it has not met for longest.
The join watches at most 8 other endpoints for each address, so its share is no product either.

**Cost.** One binary search for each call, and up to 400 KB for each stream.

**Tests.** `Slicer.ItTellsThatOfEveryPodOfALargeNode` and `collectors/many_pods_lose_callers`.
