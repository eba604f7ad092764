# Steady long polls were a rise against the first seconds

**Found by** a check of the fixes to `why`.

**How it showed.** With polls of 5 s from the start of tracing, `why` said "p99 rose 4.92 s" for minutes.

**Cause.** No poll could end in the first 5 s, so those looked calm and became the baseline.

**Fix.** If the first request of over a second came within a second of the start, and made its window seven times slower, the windows before its end are no baseline.

**Cost.** A stall that begins in the first second of tracing has no baseline.

**Still open.** A rare slow endpoint that happens to be absent from the first seconds can still make a rise.

**Tests.** `Why.TakesNoSecondsBeforeTheFirstLongPollEndsAsCalm`.
