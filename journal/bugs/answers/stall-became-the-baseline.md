# A total stall was "no rise", noise, or a hang that had "not finished"

**Found by** the outside check of verdicts, and by its scripts on later code.

**How it showed.** A lock stopped the only server for 30 s. Twenty seconds later `why` said "p99 is 277 us against 29.6 s in the baseline". In other runs it said that 512 requests
had hung and not finished, though all were answered. A stall of 2 s after a rough calm was "too brief to tell from noise".

**Cause.** Requests count where they end, so a stall is one window with all of them. Its rate looked like traffic that had just begun, and it was one trial in the test for noise, however long.
And any wait reported in a range's last 2 s was taken as open, to allow for late hosts.

**Fix.** The rate is of arrivals. The empty windows through which the backlog waited count as slow trials. A wait is over once a final window lacks it and whole requests of its age have ended,
or if the range was chosen in the past and nothing that old hangs now. The end of a recording cuts requests off, so those do not end a hang.

**Cost.** None.

**Tests.** `Why.ExplainsATotalStallThatIsOver`, `Why.FindsOneShortStallAfterARoughCalm`, `verdicts/stall_then_calm`, `verdicts/stall_called_load`.
