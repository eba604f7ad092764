# How far only plaintext bounds a message

Inside TLS, a frame announces each reply before its write. So the simplest rule is that no other write is a reply. It was not taken whole, because frames can stop with no word: probes are lifted from a process that they slow, and a session can lose its tie to its socket. Every request under way would then hang until its client closed, and count as failed.

A write that no frame has announced is therefore set aside only with a second sign:

| The write | Its sign |
|---|---|
| Session tickets | It is the connection's first request, and its read had earlier bytes |
| A goodbye | The framer of records says so, or it has an alert's size |
| A key update | Its size |
| Any that fails | It moved nothing |

What is left is a long record of control with a request in hand: a demand for a client's certificate after the handshake, or a renegotiation. That still passes for the reply. If no status follows, the request is marked `guessed_outcome`. To mend it, the collector should report that a connection's plaintext has stopped. The simplest rule would then be safe.

## The generated test

`graphs/ways_of_replying` draws ways from nine pairs of server and protocol, three kinds of TLS, the sizes of heads and bodies, a connection's age, nine outcomes and three ways to close. It judges by the servers' logs and the clients' clocks. An earlier form, without the proxies, had 341 requests, for which 0.6.0 gave 82 wrong statuses, 25 wrong fates and 47 missed ids.

It found five faults that the single scripts had not: a first request that comes in parts, HAProxy's short replies, a stalled reply whose client resets, a goodbye in place of a reply, and that goodbye's end when the client answers with its own.
