# Any local user could send events

**Found by** our own reading (K91, W50). It was a documented limit.

**How it showed.** With neither `--certs` nor `--insecure`, any user could open a stream and stop the seal, send false events, or ask for the key of endpoints' ids and so check guesses.

**Cause.** The package's collector runs as a user of its own, so all other users had been given its rights.

**Fix.** Only root, the stitcher's user and `stitch-collect` may call `ingest.` methods. Others may still read results.

At first this shut out the packaged collector in the guests, whose kernels cannot load `tcp_diag` and so named no caller. The stitcher now falls back on `/proc/net/tcp`: `test_the_units_trace_a_server_into_a_stitcher`.

**Cost.** A collector or a replay of any other user needs certificates or `--insecure`. A collector that is refused spools.

**Tests.** `RawPort.AnotherUserMayNotActAsACollector` and `Security.WithoutTlsOnlyTheCollectorsUserMaySendEventsToo`.
