# Session tickets passed for a reply

**Found by** `test_node_is_read_inside_tls`, which failed once on a busy machine: a hop had replied, but had no status.

**Cause.** A busy server gets the end of a TLS 1.3 handshake and the first request in one read. The tickets that it then writes have the record type of data, and follow a request. A client that sends both in one write shows it at once:

| Server | Before | After |
|---|---|---|
| Node.js, with a 503 after 400 ms | 3 ms and no status: the hop fell quiet after the tickets | 407 ms, 503 |
| nginx, which writes them before it decrypts the request | Two requests, one with no endpoint | One |

In 20 recordings of that test's server and client in a busy guest, 3 of 2,400 hops were wrong before, and none after.

**Fix.** For Node.js: if a request shared its read with the handshake, only a frame from inside TLS begins its reply. For nginx: the rule that takes back HTTP/2's early settings now holds for every protocol.

**Not chosen.** The collector could take the next write for tickets, but Go sends them earlier and some servers send none. Waiting for a frame before every reply would turn the requests in hand into hangs whenever probes are taken out.

**Where the plaintext is hidden** we first thought that nothing tells tickets from a reply. But most connections of the same process have the handshake's end in a read of its own, and what answers that
is tickets. So each process remembers the last four such sizes, and up to two writes of one of them, straight after the read, are no reply. Until a process has shown what it does, the hop has the doubt `guessed_bounds`.
Keeping every such hop open until the next request would need no learning, but would file the hops of servers that send no tickets seconds late.

**Tests.** `Tickets.*`, `FramedTurns.TicketsAreNoReplyToARequestThatCameWithTheHandshake` and `NorAreThoseThatOvertakeItsFrame`.
