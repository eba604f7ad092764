# An HTTP/2 error whose body was not read had no status

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** Go's client closes the body of a 503. None of 40 counted as failed.

**Cause.** Only the edge of a stream's end had the status, and a reset stream has none.

**Fix.** The head's edge has it too, except for gRPC's 200, which says nothing. Recordings of 0.6.0 lack that fact.

**Cost.** None.

**Tests.** `Http2.AHeadTellsItsStatusUnlessThatIsGrpcs200` and `graphs/ways_of_replying`.
