# A table lock named a backend, and not whose session it was

**How it showed.** "Held by mariadbd thread 675 (waiting for a peer)" during a traced `mariadb-dump`, and "held by postgres thread 4423 (in epoll_wait)" during a traced batch job.

**Cause.** Sums know a holder only as a thread.

| Option | Result |
|---|---|
| Name where the holder's trails lead | They cover 32 ms of a request of 2.26 s behind the dump, and a backend in `pg_sleep` awaits no peer. Not built |
| Store the holder's client in every segment and sum | Each request would pay for it. Not built |
| When asked, read the slow requests of three windows around the cause's example, and find the hop that the holder had read | Chosen |

The client is that hop's caller, or the host of a trail from its client's address, or else the address. The dump now reads `while it serves "select #ac439de0753a2ab5" from backup on backup-1`,
and the job `while it serves "select pg_sleep(?)" from 10.9.0.50:44762`.

**Still missing.** A traced client that serves nothing and left no trail, as that job, has only its address. A session that is idle in its transaction has no hop, so nothing is added.
Nor is it if the holder's request is not among the slow ones that were kept.

**Test.** `Joined.ALocksHolderIsNamedWithWhatItServesAndForWhom`.
