# One slow clock and one crash stopped all ingest

**Found by** the outside checks of the core and of clients' records.

**How it showed.** One of three clocks was an hour slow, and another stitcher was killed. Nothing was acknowledged, and live hosts were given up.

**Cause.** Cluster time was the lower median of whichever clocks were heard, so it stepped back an hour when a voter died.

**Fix.** [Agreed time](../../cluster/agreed-time.md) runs on by itself, and a stitcher that restarts takes it from a peer.

**Cost.** Two more fields in each beat.

**Tests.** `WrongClocks.ASlowOneAndACrashStopNoIngest`, and `Agreement` in `src/cluster/control/agreed_clock_test.cc`.
