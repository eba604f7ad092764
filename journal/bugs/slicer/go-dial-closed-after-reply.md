# Go's timed-out connect was a wait with no peer

**Found by** a check of the fix for connects that time out.

**How it showed.** With `http.Client`'s `Timeout`, 15 of 20 requests were a `wait`, and the rest `external`.

**Cause.** Another goroutine dials, and often closes its socket some microseconds after the handler has replied. Only a connect that ended before the reply counted as given up.

**Fix.** So does one that is closed within 10 ms after it, unless another connection to that server answered the request.

**Cost.** None.

**Tests.** `Tasks.SoIsOneWhoseTaskClosesItOnlyAfterTheReply`; `graphs/go_client_timeout`.
