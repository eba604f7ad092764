# Acknowledged hops were shed for lack of memory

**Found by** the list of known limits, and shown by the outside check of clients' records. With 2,400 requests of 20 s and 100 calls on `--memory 64M`, 517,115 of 4,334,400 events were `over_limit`, and none with `--input`.

**Cause.** Hops that wait for an open caller could weigh a quarter of `--memory`, and 2 MiB on one connection. [Spilling had been tried](../../join/late-hosts.md#waiting-hops-and-memory), and the join then stood still.

**Fix.** Memory sets no limit, and what does not fit overflows to disk. One connection may have 16 MiB. Three things had stopped the join:

- When slow requests end, their callees lie in many windows, and each request touched pages of them all. Pulls are now grouped by window when many hops wait. That round took 35 s, and takes 7.
- It was then given up after 9 s and started again, beside the work that still ran. Calls now get eight times as long while the heap overflows.
- A replay that memory slowed to about real time passed for live, and was joined twice.

That load now settles in 51 s with nothing shed. It took 63 s with shedding, and takes 8 s on 1G. These are single runs on a busy machine.

**Cost.** A stitcher under 512M that is far too small overflows further, and falls behind where it used to lose requests.

**What is left.** Hops are still shed past 16 MiB on a connection, or 128 MiB on every stitcher, since a residue is one message and is stored whole by each step.

**Tests.** `tests/live/disks/waiting_hops_spill.py`, `JoinTest.ManySlowRequestsCanShareOneConnection` and `PacerTest.AReplayThatMemorySlowsToRealTimeWaitsForAll`.

**Wrong guess.** Larger steps were to spread the cost of walking all waiting hops. They did nothing, since each window's records list the open calls again, and are as large as the residue.
