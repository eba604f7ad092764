# Traced servers were called `external`, and untraced ones lost

**Found by** the outside check of requests.

**How it showed.** nginx timed out on a stalled, traced gunicorn behind a Unix socket: 10 of 10 requests were `complete`, with 1 s `external`. Calls to an untraced Redis at 127.0.0.1:6379 were incomplete
and `unknown` when another host traced its own.

**Cause.** A server was known by address and port alone. A Unix socket has neither, so it also had no unread requests, and every host has the same loopback addresses.

**Fix.** A Unix socket's endpoint is a hash of its name. That, and a loopback address, count as traced only together with the host's name. Keying by host alone would have been wrong for two collectors
on one machine, so a host also learns them as it learns translated addresses: from a call that found its callee.

**Cost.** Calls over Unix sockets store a hash where they stored zeros. A caller under another collector of the same machine, whose every call so far has lost its callee, calls the server `external`.

**Tests.** `JoinTest.ALocalServerIsTracedOnlyForHostsThatHaveReachedIt`, and `graphs/traced_or_not`.

**The first fix hashed the label,** which under `--name-routes` is only the last part of the path, so `cache/redis.sock` stood for `queue/redis.sock` too. The collector now sends a keyed hash of the whole path.
