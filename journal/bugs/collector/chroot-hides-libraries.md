# A process in a chroot got no TLS probes

**Found by** the outside check of the collector, with HAProxy as Debian sets it up.

**Cause.** Paths in `maps` start at the root of the mount namespace, and we looked under the process's own root. Stacks and tiers' names did the same.

**Fix.** `MountRootOf` climbs out of the chroot. It cost nothing.

**Test.** `test_the_library_is_found_after_a_chroot`.
