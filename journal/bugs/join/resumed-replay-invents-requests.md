# A replay that was run again after it was given up counted callees as requests

Found by an outside check of `replay`: 5,672 final requests for 3,147.

**Cause.** A kill leaves the hosts at different points, so some callees are sent in one run and their callers in the other. Such hops are `unclaimed` by the caller's habits. But habits left out loopback,
which every host has, and recordings of one machine use nothing else.

**Wrong guess.** That the second run lacked the earlier definitions. Sending them again restored the tiers, and not the count.

**Tried, and undone.** A replay's tenure that broke off also told of its calls over loopback, which made five runs of five exact. But a loopback address names no host. An outside check showed that
a given-up replay then hid all of a live host's requests to the same port, for up to an hour, and that `why` called the live tier down.

**Fix.** A replay opens all its streams in one call, so each tenure notes the replay's other hosts. If it breaks off, it tells of the loopback address as each of those knows it, and the join
looks a loopback client up by the hop's own host. Three runs of three were exact, and the live host of that check kept all its requests.

**Cost.** Up to 15 names in each of a replay's tenures. With over 16 hosts none is noted, and only connections that were open at the cut are known. Time was not measured.

**Tests.** `Roster.AReplaysStreamsKnowItsOtherHostsAndNoOthers`, `Loopback.AStreamThatBreaksOffTellsOfTheNeighboursThatItIsGiven`, `Hiatuses.ALoopbackAddressIsOneHostsAlone` and `clusters/resumed_replay`.
