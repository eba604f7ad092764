# Connections of an untraced server were recorded

**Found by** the outside check of the collector: 64 to 68 of 100, when a traced server listened on the same port number for IPv6 only, or through `SO_REUSEPORT`.

**Cause.** Bytes that arrive before an accept are ours if a traced listener matches, and that was known by its port and four bytes of its address.

**Fix.** The key has the family and the whole address. A group that shares a port counts only while all its listeners are traced.

**Cost.** In a mixed group, bytes that come before the accept have no arrival.

**Test.** `test_connections_to_an_outsider_on_the_same_port_are_not_recorded`.
