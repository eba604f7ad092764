# A restarted stitcher counted old requests again

**Found by** the outside check of the connectors.

**How it showed.** 197 failures were counted before a restart, and again after it.

**Cause.** The counters began at the newest result less the uptime. With no host reporting, the newest result stands still.

**Fix.** With no open stream, they begin by the cluster's clock.

**Cost.** None.

**Tests.** `Counters.LeaveOutWhatEndedBeforeTheirStart`, and the live script `readers/restart_counts_old_requests`.
