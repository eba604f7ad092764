# A stitcher that kept crashing got streams back each time

**Found by** the simulation: `AStitcherThatKeepsCrashingStartsNoEras` failed for 2 seeds of 40.

**Cause.** Balancing gave the node a stream within 2 s of each return. A failover takes about as long as the join waits for a host, so some crashes cost a second join, and with it an era.

**Fix.** A node that goes down twice in 20 s is given nothing by balancing for 20 s.

**Cost.** The others carry its load for that long.

**Test.** That one.
