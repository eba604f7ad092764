# In Go, a connect with no answer was a sleep, and a stopped server a `wait`

**Found by** the outside check of clients and connectors.

**How it showed.** `net.DialTimeout` to an address that drops packets was "sleeping". With a Go server under SIGSTOP or frozen, the requests that it had not read were "waiting for another thread".

**Causes.** The dialer starts a goroutine between `connect` and its wait, so the wait was not known to be for the socket, and a timer ended it. An unread request went to a parked goroutine, which no stop is recorded for.

**Fix.** A goroutine's wait that ends as a connect of its request is given up is that call. An unread request goes to a stopped thread of its server, where otherwise a goroutine or nobody would get it.

**Cost.** None measured.

**Tests.** `Tasks.AWaitForAConnectThatATimerEndsIsThatCall`, `Tasks.ARequestThatAStoppedServerHasNotReadWaitsForThatStop`, and `graphs/go_waits_for_peer`.
