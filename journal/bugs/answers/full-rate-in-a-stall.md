# A range in which little finished showed the full rate

Found by the outside check of the readers. Seven seconds into a total stall, `why` gave 252 requests in 9.5 s as 101 a second, and each endpoint its usual rate.

**Cause.** A rate leaves out the empty windows at both ends of its period, as it must where a recording begins or ends. A stall's windows are empty too.

**Fix.** If requests hang, the range's rates in the answer are of all its length. The comparison of load keeps the old rates, since requests still arrive.

**Cost.** None.

**Test.** `Why.CountsAStallInTheRangesRate`.
