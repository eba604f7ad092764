# An HTTP/2 reply that ended short of its length was a success

**Found by** `graphs/ways_of_replying`, when it first ran through HAProxy.

**How it showed.** If the server behind it breaks off, HAProxy ends the stream as usual, with fewer bytes than `content-length`. All eight such requests were `replied`.

**Cause.** The framer did not count a body's bytes.

**Fix.** It does, and reports such an end as the server's reset. A reply with no data at all is left alone, since a `HEAD` or a 304 has none.

**Cost.** 16 bytes for each open stream.

**Tests.** `Http2.AReplyThatEndsShortOfItsLengthIsBrokenOff`, and that script.
