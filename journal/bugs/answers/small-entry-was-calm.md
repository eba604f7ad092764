# A small entry tier tripled, and was calm

**Found by** the outside check of verdicts.

**How it showed.** Checkout went from 300 to 900 ms for 20 s, beside a tier with 27 times the requests.

**Cause.** Any tier with under 5% of the requests needed a fourfold rise. That was meant for probes, which a busy moment doubles.

**Fix.** It applies only to a rise of latency that is under 50 ms or lasts under 5 s.

**Cost.** A slow probe can now be an incident.

**Tests.** `Overlaps.OrAtAnEntryTierWithFewOfTheRequests`.
