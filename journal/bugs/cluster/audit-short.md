# `audit` was short, and said that it balanced

**Found by** the outside check of clients' records.

**How it showed.** With one of two stitchers dead, the audit lacked up to 58,918 acknowledged events.

**Cause.** Only live members are asked for their counts. A stream that could not fail over kept its dead owner, whose last report was taken for current.

**Fix.** The audit fails unless every open stream's owner was asked and answered.

**Cost.** There is no audit, and no counter of events in the metrics, while such a stream waits.

**Test.** `Audit.NeverCountsLessThanWasAcknowledgedWhileAnOwnerIsDown`.
