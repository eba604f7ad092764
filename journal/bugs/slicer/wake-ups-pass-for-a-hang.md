# A loop's wake-ups were a request that hung

**How it showed.** On a recording of the payments estate, `why` noted "At mailer, 1 request has hung". The mailer only consumes from RabbitMQ.
`requests --origin all` had one request of 539 s there, with 133,379 events and 2,622 calls to MongoDB.

**Cause.** The process has a loopback TCP connection to itself, as pika makes to wake its loop. It carried three bytes in all and no reply, so the first began a hop that never ended.

**Options.** Ignoring hangs at a tier that has never replied would hide a server that is stuck from its start, and leave the false request. Ignoring every connection of a process to itself
would lose a server that calls its own port. Neither was built.

**Fix.** If a connection's first arrival is one byte, and the reader's own process wrote it, both ends are a one-way stream. A reply undoes that.

**Cost.** A process that asks itself with one byte loses the first exchange of each connection. Finding the other end is a pass over the host's objects, once for each local connection that begins with one byte.

**Test.** `Turns.BytesWithWhichAProcessWakesItselfAreNoRequestAndNoCall`.
