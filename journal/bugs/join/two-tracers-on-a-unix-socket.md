# Two tracers on one lasting Unix socket link the wrong callee

**Found by** an outside check of the operator's tools.

**How it showed.** A front and a back had a collector each. 276 of 276 requests were `complete` with another request's callee.

**Cause.** The socket's key is the same for both, but each counts positions from its own start. With messages of one size, call N matches callee N+k.

**Mended in part.** Recordings are [no longer moved](successive-recordings-overlaid.md) until such positions fit. Recorders that start seconds apart now give `missing_callee`. Tracers that start closer together still link wrongly.

**Fix.** Positions that were never sure [meet only those of the same collector](../../join/identity-of-inputs.md).

**Test.** `tests/live/graphs/two_tracers_on_a_unix_socket.py`.
