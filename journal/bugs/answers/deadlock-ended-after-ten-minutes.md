# After ten minutes a deadlock "ended"

**Found by** the outside checks of verdicts and of the readers.

**How it showed.** Eight requests waited for a mutex that was never released. At 630 s `why` said "p99 rose 618 s; it ended", and at 700 s "no rise beyond noise". `StitchLatencyRose` resolved.

**Cause.** The slicer closed every hop after ten minutes. They then counted as finished, and nothing reported them as open. A second fault hid beside it: an endpoint's name lapsed after 11 s
with no new request, so a hung request had only an id, and did not match its own calm.

**Fix.** A hop stays open while its client is owed a reply on an open connection, and has sent nothing for five minutes. An open hop keeps its endpoint's name.
Threads' history is still kept for ten minutes at most, so such a hop is marked as truncated.

**Cost.** A hung hop's own memory, within the slicer's limit for open work. Its events are settled only when it ends.

**Tests.** `Frames.AHungRequestStaysOpenAndKeepsItsEndpointsName`, `verdicts/deadlock_ten_minutes`, `readers/alert_ends_in_long_hang`.
