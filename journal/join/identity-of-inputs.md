# Inputs that counted twice, or met the wrong peer

| Problem | Options | Chosen |
|---|---|---|
| Two collectors count an old Unix socket's bytes from different starts, so call N met callee N+k | A key for each collector unlinks new sockets too, and hides the connection from the join, so callees pass for outside requests. Linking by time resolves only 1 ms | Until a transfer is sure, its position is moved by a hash of the stream. One collector's two ends still meet. Two collectors' give `missing_callee`: 0 of 201 requests had another's callee |
| A shifted replay was interrupted with its last batches in flight. The cluster ended its streams, and the next run began anew | Refusing a second run breaks benchmarks that repeat one. Holding back the last batch only narrows the race | Each stream ends with an empty batch, and the very last waits until all else is acknowledged. A run that fails has left a stream open, and one that got further has delivered every event |
| One process was recorded under two host names | A boot id in the recording needs a new format, and heals no old file | The same write on the same TCP connection at the same time is proof enough, so names are no longer compared |
| Behind a firewall, recordings of different times were moved onto each other | | Most samples must agree within 50 ms, as those of two clocks do. A single sample always agrees, so one port that came round again by chance can still mislead |

The cost of the first is that two collectors which happened to start on an idle socket before its next message were right, and now link nothing there.
