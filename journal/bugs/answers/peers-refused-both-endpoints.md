# Below the entry tier, peers could be compared by no endpoint

**Found by** the outside check of the readers.

**How it showed.** The request's endpoint matched nothing, and the host's own was refused as unknown.

**Cause.** Names were checked among first hops, and matched among the host's own.

**Fix.** Either name selects. The comparison itself says if neither is there.

**Cost.** A wrong name gets no suggestions here.

**Tests.** `Joined.PeersAreComparedByTheirOwnEndpointOrThatOfTheirRequests`.
