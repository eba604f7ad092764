# A Go handler that went on after its reply was proven to serve the next request

**Found by** the generated plans (`plan_go_goes_on`).

**How it showed.** 619 wrong `proven` links in 2,700 requests, where a handler flushes its reply and then makes calls.

**Cause.** net/http watches the connection from another goroutine, which reads the next request's first byte. The slicer moved the handler to that request at once.

**Fix.** The handler moves when it reads the rest itself. Inside TLS there is no rest. It then still moves at once, but in a process whose handlers have lately called after a reply, that proves nothing and the request is `ambiguous`.

**Tests.** `Tasks.AHandlerThatGoesOnAfterItsReplyIsNotAtTheNextRequest`, `Tasks.NorIsItProvenToBeIfItReadsNoneOfThat`.
