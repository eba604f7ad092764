# A late host is known by its addresses

## The problem

Two provisional claims rested on silence. A call that found no callee was `external` unless that very address and port had been seen to serve, so a late host's new server passed for an untraced peer. And a host that had only served told nothing of itself: for 30 s it was taken to call anyone, and after that nobody, so the callees of its first calls counted as requests.

## The change

Every host now tells the addresses at which it serves. While it is late, a root from one of them is of `unknown` origin, and a call to any port of one has lost its callee. Both reuse the guise for "this address, any port", so no format changed. A mark among the guises says that the host has made no call, which keeps the 30 s for a first call that comes from a translated address.

| Option | Why not |
|---|---|
| Drop the 30 s | Behind address translation a first call has another address, and on one machine no address tells anything |
| Hosts publish all their interfaces and listeners | The collector would have to watch every network namespace. It would cover a new address only if that appeared before the host fell behind |

## Cost

While a host is late, an untraced server at its address has `unknown` time in place of `external`, and an untraced client there is not counted. Both come right once the host has caught up.

## Left

- An address that the host has never used.
- A request that lies unread for over 11 minutes. Doubting a root that began before the oldest remembered call looks enough, but its host forgets the arrival, so its start may be that of the read. That was not tried.
- A server that is cut off from its callers is `external`: see [turned away](../answers/turned-away.md).
