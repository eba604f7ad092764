# A collector that was told to stop waited for a dead file server

**Found by** the second outside check of the collector, with a stopped FUSE server under a traced program.

**Cause.** It joined the threads that read programs' files. Ending without them is not enough: a process that ends closes its files, and FUSE's answer to a close is awaited whatever signal comes.

**Fix.** Once the stream is closed, another thread asks each open file's server for a sign of life, and then dismantles the collector. With no answer in 5 s, or no end in 20 s more, the collector sends its spool and ends all the same.
It first starts a process that shares its descriptors, so that its own end closes none. That heir closes pipes, locks and probes, and is left waiting for the server.

**Cost.** Such a stop takes 5 s, and on FUSE leaves a process until the server answers or dies. If a FUSE server has taken a read or a close and never answers it, the kernel lets no thread end that waits for it.
Only reading all files in a second process would avoid that.

**Tests.** `DeadServers.*`, `collectors/stop_waits_for_file_server`.
