# While a collector's events were missing, its callees over loopback were requests

Found by reading the fix for gaps. It takes two collectors on one machine.

**Cause.** A lost caller was known by its address, and every host has the loopback addresses.

**Fix.** A gap or an end tells the join of the loopback connections that are open, to ports which the stream called for requests and does not serve itself. A connection's key is the same at both ends and on no
other machine, so this hides nobody else's request. A gap also tells of the loopback address as its own host name knows it. That covers new connections where both collectors have one name, as they do by default.
An end does not: someone who stops tracing a gateway and then calls its back end by hand would see nothing.

**Still open.** New connections to a collector of another name, and new connections after an end. Batches do not say which machine they are from. The kernel's boot would not do either,
since each pod on it has a loopback of its own, with the same ports.

**Cost.** One pass over the stream's objects at each gap and end, and 8 bytes in a draft for each loopback connection that requests came on. Time was not measured.

**Tests.** `Loopback.*`, `Hiatuses.OverLoopbackOnlyItsOwnConnectionsAreHidden` and `Hiatuses.ALoopbackAddressIsOneHostsAlone`.
