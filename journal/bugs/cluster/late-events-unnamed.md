# Windows did not say that a host's events had come too late

**Found by** the outside check of clients' records. A collector that started while it alone was cut off had 8,482 events `late`, and no window named it.

**Cause.** Absences were noted only where a known stream broke off. Nothing can make the seal wait for a collector that it has never heard of.

**Fix.** A tenure records the sealed windows that its stream began in. The seal that books its late events adds an absence for those that do not name the host yet.

**Cost.** A final window's `sealed_without` can grow. The check that final windows never change now allows that in a run with late events, and demands that no name goes again.

**Test.** `LateHosts.WindowsSaySoWhenAnUnknownHostBringsEventsForThem`.
