# A PostgreSQL login over TLS was a request

**Found by** the outside check of the requests: 30 connections with one query each gave 60 requests.

**Cause.** Each backend is a new process, and has no probes for its first 100 ms or more, so the login's plaintext is not seen.

**Fix.** The request for TLS is in the clear, so the protocol is known. Records are then set-up until the server's first of 200 bytes, which holds its settings, and for at most three turns. That also works where the plaintext is never seen.

**Cost.** None. The status of a query inside TLS is still unknown until its backend has probes: placing them in each new process [stalls forks](../collector/probes-stall-forks.md). `tls_first_failure` shows that.

**Tests.** `Postgres.ALoginInsideTlsIsToldByItsRecords`, and `tls_login` in `tests/known/graphs`.
