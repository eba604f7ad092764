# A rebuild of etcd never began at new addresses

**Found by** the outside check of the core, from a lead of the design review.

**How it showed.** All three stitchers started on their own folders at new addresses, with an empty etcd, and stayed "still starting".

**Cause.** They called each other at the addresses in their last state, and could register no new one before the rebuild.

**Fix.** Each [leaves its address in the store](../../cluster/who-may-go-on.md#new-addresses), if that is still lost after half a second.

**Tests.** `History.EtcdIsRebuiltAtNewAddresses` and `simulate --amnesia`.
