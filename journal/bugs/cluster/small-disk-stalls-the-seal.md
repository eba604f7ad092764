# A very small disk held up final results for a minute

**Found by** the simulation, in seeds 98 and 10994, once it asserted progress.

**Cause.** When writes were refused, pending results gave way after 3 s, and final ones after 3 s more. Meanwhile the lead filled the room with new provisional results. Only the bytes of one write were freed, and then both waits began again.

**Fix.** Once pending results have given way, the node says so, and only what can be final is joined until no write has been refused for 12 s. Final results then free half of the reserve too, and again after 2 s if need be.

**Cost.** Fresh answers wait for final ones during such a shortage. Each deletion takes up to half a reserve more.

**Test.** `RandomFaults.LeaveNoSmallDiskFullForGood`, now with the bound of 25 s.
