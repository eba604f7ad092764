# A short rise ended a crash loop

**Found by** a blind round. A Node.js server crashed nine times in 20 s, and its first restart was slow for lack of a CPU.

**How it showed.** `why` ended the incident after 3.5 s, and said that the server "has served since", while 502s went on.

**Cause.** Detection had the failures right. But a rise in latency during them gives the finding its range and its end. Restarts were counted in that range, which had one.

**Fix.** They are counted over the failures' range if that is longer, and told beside the failures: "keep ending and starting again: at least 8 times in 19 s".
The line `began` says that failures go on. A single start is told as "began to serve at", which is all that is known of it.

**Tried first.** A rise that came and went in the midst of failures was made an event of its own. The verdict was shorter, but `incidents` listed one crash loop as two,
and `Why.IsNotFinalWhileFailuresOutlastARise` failed, since the rise left the verdict.

**Not changed.** `range` and the table of causes are still the rise's. `incidents` counts no restarts, and names one start.

**Tests.** `Restarts.AreCountedForAsLongAsFailuresGoOn` and `WhyText.GivesNoEndWhileFailuresGoOn`.
