# A refused upload was listed twice

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** 40 uploads that Node.js refused with 413 became 65 to 75 requests.

**Cause.** A read of the body's rest opened a hop, which only the body's last frame took back. curl stops sending, so none came. Node.js then wrote a 400 for the short body, which passed for that hop's reply.

**Fix.** A read while frames have a request open is no request, unless a frame begins one in it.

**Cost.** None. Recordings of 0.6.0 gain it.

**Tests.** `FramedTurns.TheRestOfARefusedUploadIsNoRequest`, `FramedTurns.ARequestMayComeInPlaceOfThatRest` and `graphs/ways_of_replying`.
