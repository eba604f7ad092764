# The seal waited for hosts that waited for it

**Found by** a review of the design, and shown by the outside check of the cluster's core. One of three file systems had 200 MB free, and one host was cut off for 10 s. Final results were 1,012 s old when the run ended.

**Cause.** On full logs only streams within 8 windows of the seal get credit. A repair passed over hosts that stood still, and joined one stretch across the place where they had stopped. A stretch is sealed only whole, so it waited for windows that those hosts were not allowed to send.
The same made up to 32 s that every host had passed wait for a dead host, on any disk.

**Fix.** The seal never waits for more than its next window from a host that has stopped.

- A repair's step ends at the slowest stream, if that is ahead of it.
- A stretch of either lane that lies across a stream that has stopped is joined again, in two parts.
- While logs are full a repair goes no further than the slowest stream, and makes way for nothing.

| Option | Verdict |
|---|---|
| Give credit up to the end of the first stretch | That may be 64 windows of every host, on a disk that is full |
| **Cut the stretch where the hosts are** | It needs no room, and also mends the wait for a dead host |

**Cost.** A host that dies in the middle of a long step costs one short repair. While logs are full, provisional results behind a silent host are not joined again for other late hosts.

**Tests.** `Progress.HostsThatAFullDiskHoldsBackAreNotWaitedFor` and `Progress.ARepairMakesAllFinalThatAStillHostHasPassed`. Seed 10994 of the simulation, which had filled a small disk for good, also recovers now.
