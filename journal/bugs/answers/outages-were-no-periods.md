# Outages were forgotten, and hid later ones

**Found by** the outside check of verdicts.

**How it showed.** A total outage left `incidents` when it ended. A server that died twice was calm, as was one that was deployed late and died.

**Cause.** Only the silence after the last request was looked at. Any earlier gap made it usual, and a tier that began late passed for a job.

**Fix.** `Stops` finds each gap. One stays listed if a new program served at its end. Only gaps that are frequent, or longer than the traffic had run, make later silences usual. A tier is steady if it has had traffic since its program first served.

**A wrong step.** The first version listed every rare gap. Three tests then showed pauses of clients as outages. The results hold nothing that tells such a pause from a cut in the network, so an outage that ends with no restart is still forgotten.

**What the check of this fix found.** A restart while clients pause was told as "it was down". A launch is dated by its first request, so the results cannot tell the two apart. The sentence now names both, and it is still listed.

**Cost.** A job whose server first served in that run is told as stopped.

**Tests.** `Outages.*`.
