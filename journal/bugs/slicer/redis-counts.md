# Redis's logins were requests, and nothing was after `CLIENT REPLY`

**Found by** the outside check of the requests: 20 connections with one `GET` gave 80 requests, and 20 commands after a `CLIENT REPLY SKIP` gave none. The check of `why` found idle workers' `BLPOP` as an incident.

**Cause.** The framer knew no set-up commands, and took `CLIENT REPLY` for a subscription that never ends.

**Fix.** Commands that tend the connection or wait for work are *incidental*. They keep their frames, so pipelines still count right and a slow `AUTH` is still Redis's time in its caller's request, but they are no requests by themselves.
The framer follows the three modes of `CLIENT REPLY`.

**Cost.** Load that consists of `PING` alone shows no requests.

**Tests.** `Redis.LoginsPingsAndWaitsForWorkAreIncidental`, `Redis.CommandsWhoseRepliesAreOffAreNoRequests`, `FramedTurns.ALoginIsNoRequestByItself`, and `redis_counts` in `tests/known/graphs`.
