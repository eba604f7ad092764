# An endless loop on a shared CPU was blamed on the neighbour in a third of the answers

Found by the outside check of clients' records. With Node.js spinning beside a busy shell, 8 and 9 of 30 answers said only "waiting for a CPU, taken by sh".

**Cause.** An open hop got its whole age under what its thread did at the instant of the notice.

**Fix.** Between computing and waiting for a CPU, the sums of the hop decide. It is the wait only if that is three times the computing. With eight, an outside check saw a request that six hogs had slowed put down to its own work.

**Cost.** None.

**Test.** `Summary.AnOpenHopThatSharesItsCpuIsTheSameAtEveryInstant`.
