# One failure incident hid another

**Found by** the outside check of verdicts.

**How it showed.** A crawler's 429s hid an outage of all payments, in `why` and in `incidents`.

**Cause.** An event dropped every failure incident that overlapped its first, whatever the culprit. An endpoint's failures were also described by those of its whole tier.

**Fix.** An incident joins an event only if the event names its culprit, and has the same kind of trouble. An endpoint is described alone if most of its tier's failures begin elsewhere.

**Cost.** One more description for each overlapping incident.

**Tests.** `Overlaps.FailuresAreToldBesideOthersWithAnotherCulprit`.
