# An outage that was under way when tracing began was not listed

**Cause.** Every rise needed a calm before it.

**Fix.** Failures that a traffic's first requests meet are set against the calm that follows. Until there is one, a quarter of an entry tier's or endpoint's requests must fail. Refusals, hosts and edges need that calm, since many services always have some that fail. Such an outage ranks low, and is no part of an event that begins later.

**Set aside.** A made-up clean baseline would have reused the search. But it would also make a usual 10% of errors an incident, and date a later outage to the start.

**A wrong step.** The first version listed it for a range that shared half a second with it.

**Cost.** An endpoint that always fails is always an incident.

**Tests.** `Incidents.AnOutageNeedsNoCalmBeforeIt`, `Incidents.FailuresFromTheStartMayBeUsualAndHideNoLaterOne`.
