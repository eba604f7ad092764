# Any local user could send events

**Found by** our own reading (K91, W50). It was a documented limit.

**How it showed.** With neither `--certs` nor `--insecure`, any user could open a stream and stop the seal, send false events, or ask for the key of endpoints' ids and so check guesses.

**Cause.** The package's collector runs as a user of its own, so all other users had been given its rights.

**Fix.** Only root, the stitcher's user and `stitch-collect` may call `ingest.` methods. Others may still read results.

**Cost.** A collector or a replay of any other user needs certificates or `--insecure`. A collector that is refused spools.

**Tests.** `RawPort.AnotherUserMayNotActAsACollector` and `Security.WithoutTlsOnlyTheCollectorsUserMaySendEventsToo`.
