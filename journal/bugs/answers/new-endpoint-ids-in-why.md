# `why` misread endpoints whose ids had changed

**Found by** the outside check of upgrades. With a baseline from before the collectors' upgrade it said "no endpoint is slower" while all were. Asked for an endpoint by name, it said calm in that endpoint's incident.

**Cause.** A new id was taken for new traffic, at its usual speed. An old id still had calm requests, and nothing noticed that they had ended.

**Fix.** [Most endpoints now keep their ids](../collector/endpoint-ids.md). For the rest, a new id makes no other mix if as many of the baseline's requests had an id that is gone, or none.
An endpoint that ended just as new ids took over its share gets an error that names those.

**Cost.** If all of an unnamed endpoint's traffic really moves to a new one, that is not called another mix.

**Tests.** `Why.TakesNoEndpointsNewIdForAnotherMix`, `Why.CallsNoEndpointCalmThatMayHaveAnotherIdByNow`.
