# Outages were forgotten, and hid later ones

**Found by** the outside check of verdicts.

**How it showed.** A total outage left `incidents` when it ended. A server that died twice was calm, as was one that was deployed late and died.

**Cause.** Only the silence after the last request was looked at. Any earlier gap made it usual, and a tier that began late passed for a job.

**Fix.** `Stops` finds each gap. One is a stop if a new program served at its end, or if the traffic seldom has such gaps. Only the others make later silences usual. A tier is steady if it has had traffic since its program first served.

**A test that was replaced.** `Why.SaysThatSteadyTrafficHasStopped` wanted `calm` ten seconds after an outage, which is this bug. It now wants the outage with its end, and `calm` a minute later.

**A wrong step.** Asking that traffic had run for longer than the gap forgot any long outage soon after an install.

**Cost.** A pause of all clients for 10 s is listed too, and the sentence allows for that. A job whose server first served in that run is told as stopped.

**Tests.** `Outages.*`.
