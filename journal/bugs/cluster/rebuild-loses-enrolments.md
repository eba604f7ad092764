# After a rebuild of etcd, a banned key enrolled again

**Found by** the outside check of the operator's tools. That a stopped host could not be revoked was known.

**How it showed.** A host that had enrolled under 0.5.0 was revoked, and etcd was wiped and rebuilt. The same key then got a certificate, and sent 27,245 events.

**Cause.** The ban names the enrolment's id, which 0.5.0 chose at random. Only the lost record tied it to the key. A test for the fix also showed that a confirmed `revoke` was lost if its stitcher went with etcd at once.

**Fix and cost.** Enrolments are in [the registry](../../cluster/what-a-rebuild-keeps.md), and `revoke` waits until most members have it.

**Tests.** `Rebuild.StillBansAKeyThatHasARandomId` and `Rebuild.HasEachRevocationThatWasConfirmed`.
