# Tests that failed once on a busy machine

**Found by** CI, and by runs beside other work.

| Test | Cause | Change |
|---|---|---|
| `test_the_neighbour_that_took_the_cpu_is_named` | The test's. It wanted its neighbour to run straight after the traced thread, but with a third busy process on that CPU the turns can keep another order. Three copies at once failed 3 times in 15 | The traced thread wakes a neighbour of real-time priority. The assertion is the same. A first try, in which that neighbour woke on a timer, failed 10 times in 18, probably because the copies' timers fired together |
| `test_card_numbers_are_in_no_batch_spool_or_result` | Probably [a bug of the slicer](../slicer/holder-passes-for-a-helper.md) | There |
| The unit test `system`, after 31 s (K126) | Probably `RawPort.ACallThatTimesOutInTheQueueIsNeverSent`, whose reader built 128 MB before it read. A sender rightly hangs up after 12 s with nothing acknowledged. With a stall put into the reader, 5 and 10 s pass, and 16 and 28 s fail as soon as the stall ends | None since 97bfdf9d, which took that work out. The transport's tests passed 422 times, eight at once on three busy CPUs |
| `test_pipelined_postgres` (K127) | Not found again in 32 runs, with five spinners on two CPUs. Half of them froze the collector, a case that 6aa5d881 added after the failure | None |

The three live scripts of K127 gave wrong answers, and so are bugs of the product: K25 and K48.
