# A stall of 20 ms lent its reason and function to a wait of 3 s

**Found by** the outside check of verdicts.

**How it showed.** Redis paused writes. `why` said "held up in the kernel in acceptTcpHandler, because of a descriptor table that grows".

**Cause.** A share is spread over its samples. A loop's idle time is never sampled, so one stray sample got all of it.

**Fix.** In a wait that is in no system call, a sample stands for its own length or one period of sampling. Such a wait gets a function only if half of it was sampled.

**Cost.** A kernel lock in a page fault has a reason only for the part that was sampled.

**Tests.** `SampledTime.AShortStallLendsNothingToTheIdleTimeAroundIt`, `Functions.NamesNoneOfAShortStallForALongWait`, `verdicts/lent_reason`.
