# Behind nginx, a list that was cut off looked whole

**Found by** the outside check of the readers.

**How it showed.** A stitcher was stopped in mid-list. The client of a default nginx got status 200, 1,720 of 108,019 requests and a last chunk.

**Cause.** nginx speaks HTTP/1.0 to its upstream, where a list ends with the connection. A process that dies closes its connections in just that way.

**Fix.** While such a list is under way its socket lingers for 0 s, so that any close but the intended one is a reset. That covers SIGKILL too.

**Cost.** None.

**Test.** `HttpServerTest.AListThatIsNotWholeDoesNotEndLikeOneThatIs`.
