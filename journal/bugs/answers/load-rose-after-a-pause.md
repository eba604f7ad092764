# "Load rose" after a pause in traffic

**Found by** the outside check of verdicts.

**How it showed.** With 100 requests a second before and after a pause of 10 s, `why` said "load rose from 47 to 103".

**Cause.** A rate is the mean over its period, pauses included.

**Fix.** Load must also have risen with pauses left out of both periods. A pause is a gap in which 20 requests would have come, and through which none waited.
The rates that are given stay means, so traffic in regular bursts keeps its true rate.

**Cost.** None.

**Tests.** `Why.TakesTheEndOfAPauseInTrafficForNoMoreLoad`, `verdicts/traffic_pause`.
