# A connection outlived its name's address

**Found by** the outside check of the operator's tools.

**How it showed.** Pods came back with each other's IPs while the DNS was 5 s late. Nothing became final again.

**Cause.** A name was looked up only to connect. The wrong stitcher kept answering, so the connection never ended.

**Fix.** A caller looks its name up again at each review, every 15 s. If the name no longer has the address, the connection ends at the first moment with no call under way. This is in the transport, so it holds for stitchers, collectors and readers alike. Closing on a wrong node's reply would have needed a rule in each protocol.

**Cost.** One lookup for each name in use, every 15 s. Recovery takes up to that long after the DNS is right.

**Tests.** `Network.FollowsANameWhoseOldAddressStillAnswers`, and the live scripts `clusters/pod_takes_anothers_ip` and `collector_keeps_a_wrong_pod`.
