# Requests vanished after a streamed reply

**Found by** the outside check of the requests. Where TLS hides the plaintext, 0 or 1 of 100 requests were listed after one reply had streamed for 2 s. An upload of 2 s in small parts vanished too.

**Cause.** The stream marked its connection as one that pushes. Each later request was then discarded, and its reply counted as one more push. Input that trickled for 1 s was a one-way stream, whatever followed.

**Fix.** The first message of 64 bytes or more after a stream ends the pushing, and a write that follows a read now counts against pushing. Trickling input is kept for 10 s, as no hang, and is a request if it gets a reply.

**Cost.** Without frames, the first longer message to a feed passes for a request, and a stream's first acknowledgement may. Sizes and times do not tell these from the cases above until the connection goes on.

**Wrong guess.** Giving that benefit every time made a request of each message to a feed, and one of 3 s from each acknowledgement. A push that follows at once, or input that does not wait, now ends it for that connection.

**Tests.** `WithNoFrames.RequestsGoOnAfterAStreamedReply`, `WithNoFrames.ASlowUploadIsARequestOnceItHasAReply`, and `vanish_after_stream` in `tests/known/graphs`.
