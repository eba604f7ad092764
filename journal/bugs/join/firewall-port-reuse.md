# Behind a firewall, slow requests lost or swapped callees

**Found by** the outside check of the requests. With `--behind-firewall` and a connection for each call, 82 of 12,000 graphs were wrong.

**Cause.** Such a connection is known by its addresses, and a busy client uses a port again within seconds. A callee that waited for its slow request went to the next call with those addresses.
Two such calls that were filed in one window also had one id.

**Fix.** In a connection's first 16 KiB, a hop and a call each carry their stretch of cluster time, and meet only if those overlap to within the skew bound. Of several calls the nearest wins.
The time stands where an HTTP/2 stream's id does, so no format gained a field.

| Option | Why not |
|---|---|
| Put the time in the key | The two ends fall on different sides of each boundary now and then |
| Count connections with those addresses at each end | The counts differ after any restart or loss |
| Hash the first bytes | Like requests collide, and `--kernel-only` reads none |

At first a call that was given up reached only 8 s further, so those that a stalled server read later became requests. It now reaches as far as such a call lingers (`JoinTest.ACallThatWasGivenUpBehindAFirewallKeepsALateCallee`).

**Cost.** About 9 bytes for each such link. A port that is used again within about 0.7 s, or within 60 s of a call that was given up, can still mislead, as can HTTP/2 inside TLS.

**Tests.** `JoinTest.ASlowRequestKeepsItsCalleeWhenTheirAddressesAreUsedAgain`, `JoinTest.EndsBehindAFirewallMeetDespiteSkewOrAStreamAtOneEnd`, `graphs/firewall_port_reuse`.

An outside check then lost the callee of a call that was awaited for over 69 s, the longest time that a link holds. That length now stands for any longer one (`LinkTime.*`).
