# An endpoint counted under its name or its id, but not both

Found by the outside check of the known bugs. Two entry tiers served `GET /pay`, and one had `--name-routes`. `requests` listed 310, and `windows` and `heatmap` counted 150 by name and 161 by id.

**Cause.** They looked at the id only if the name had no request. And an id never found the requests that had a name, in `blame` and `why` either.

**Fix.** A name and its plain hash are one endpoint, whichever is asked for.

**Cost.** None.

**Tests.** `ManyEndpoints.AreCountedByNameOrIdIfOnlySomeCollectorsNameThem`; `readers/mixed_route_names`.
