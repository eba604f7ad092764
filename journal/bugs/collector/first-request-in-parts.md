# A connection whose first request came in parts had a request too many

**Found by** `graphs/ways_of_replying`: once by chance, and then 12 times in 680 when its clients paused inside their first write.

**Cause.** A server writes session tickets or HTTP/2's settings as soon as it has read the first part. No frame had told of that part, so the write passed for its reply, and the next read closed that hop.

**Fix.** The framer of TLS knows that a server cannot answer a record that it has only a part of, so its writes until then are set-up. That also holds for TLS that is not read. The framer of HTTP/2 reports a preface even if a part of a head comes with it.

**Cost.** All of a server's transfers are copied until that record is whole. An HTTP/2 request whose head is split so starts when its last part arrives.

**Tests.** `Tls.WhatAServerWritesBeforeItHasAWholeRecordOfDataIsNoReply`, `Http2.APrefaceIsToldThoughAPartOfAHeadComesWithIt`, and that script.
