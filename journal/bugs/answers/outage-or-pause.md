# An outage with no restart was forgotten, and a restart in a pause was an outage

**Found by** the outside check of the fixes to answers (`listener_closed`, `quiet_deploy`).

**How it showed.** A server closed its listener for 20 s, and `incidents` was empty afterwards. A restart of under a second, while clients paused, was listed as `stopped`.

**Cause.** A gap was an outage if a new program served at its end. That says nothing of whether clients could have connected.

**Fix.** The collector reports when a traced thread opens or closes a TCP listener. The first hop after that says for how long there was none, and a gap is an outage if that was 5 s or more. Where no earlier listener is known, as on a new host or a Unix socket, it is one if requests come within 5 s of the new one.

**Cost.** Hops and graphs have version 6, and heads a fifth layout. Batches keep their version, since 0.4.0 reads them and skips the two new states.

**What is left.** A cut in the network that has ended still looks like a pause of clients. A server that is down for long while its clients pause is listed, and the sentence says only that it did not listen.

**Tests.** `Listeners.*`, `Outages.AreToldByTheListenerAndNotByARestart`.
