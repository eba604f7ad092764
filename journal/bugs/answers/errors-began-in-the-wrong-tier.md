# An error tracker was blamed, and a removed route was not

**Found by** the outside check of verdicts.

**How it showed.** A tracker's 429s were the origin of the errors that were reported to it. A new 404 that its caller turned into 500 was not named.

**Cause.** A call that was fine did not carry its caller's fate, and 404 is fine.

**Fix.** Every call carries it. A callee whose callers fail even when it answers is no cause, and "not found" is handed down like a refusal.

**What the check of this fix found.** A cache that had always missed was blamed for the database behind it, so only the new part of 404s counts. And a long outage of commits moved to the caller, whose good calls before each commit outnumbered the baseline's. So the baseline decides whether callers fail anyway.

**Cost.** Up to twice the rows in a summary's table of calls while requests fail.

**Tests.** `Culprit.IsNotWhomFailuresAreReportedTo`, `Culprit.MayAnswerNotFoundIfThatIsNew`.
