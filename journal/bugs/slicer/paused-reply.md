# Guesses overruled frames

**Found by** the outside check of the requests, in six ways, all marked `complete`.

| Case | Truth | Listed |
|---|--:|--:|
| A page's head first, `103`, `limit_rate`, a `NOTICE` | 1,000 ms or more | 0.4 to 2 ms |
| `Expect` in Go, an echoed upload, `COPY FROM` | 31 requests | 151 |
| A notification or invalidation after a reply | 2 ms | 2,058 ms |
| An upgrade to HTTP/2 | 10 failed requests of 203 ms | 20, of 0.6 ms, none failed |
| A download that outlasts its collector | 4,094 ms | 1,701 ms |

**Cause.** Until a connection pipelined, the slicer cut it by the rules for unknown protocols: 100 ms of quiet ended a hop, any write extended it,
and any read after a write opened another. Frames only patched that.

**Fix.** `slice/framing/replies.cc`: while an exchange is open, reads are more of its request and quiet does not end it. After its last frame no write
or read extends its hop or call. A reply that the stream's end cuts is `truncated`. The 101 of an upgrade is set-up, and the open request becomes stream 1.
The framed rule of small writes is gone. A reply is a subscription only if it lasts 10 s, has no length, and has lulled or is an event stream.

The quiet of 100 ms remains after the last frame, since calls may follow a reply, and inside TLS the last frame precedes its writes.

**Cost.** A subscription that is no event stream is now listed after 10 s, not 100 ms. Checkpoints have version 7, and a frame's detail has two more bits.
HTTP/1 copies the tail of each long transfer and looks past its first buffer: without that, a connection's first chunked reply lost its frames.
Older collectors do not say that a reply has a length, so there a download of over 10 s that lulls is a subscription.

**Tests.** `FramedTurns.*`, and `paused_reply`, `split_request`, `push_extends`, `h2c_upgrade` and `stream_edge` in `tests/known/graphs`.

**Wrong guesses.** Asking every write whether a control frame follows first took a WebSocket's 101 for one, and then the plaintext frame of the next write.
The frame must have the write's own position.

Trying the fix behind three proxies, and the outside check of the fix, showed more of the kind:

- A reply that was broken off ended at its last write. It now lasts until the close, and has failed unless its client left. A frame says whether a reply is chunked, since one with neither chunks nor length rightly ends so.
- A connection's first reply with over 2 KiB of headers lost its frames. The kernel now copies 8 KiB of a reply's start.
- One pause on a connection with no frames made its process hold all hops for 750 ms, so that some missed their callers. A whole reply no longer waits.
- Rows that came after a `COPY` had failed opened the next query's hop, which so got its client's idle time. They are no request now, and no read before a request's first frame begins its hop.

A further check found two faults in the first of those. A write's `EPIPE` did not count as the client's leaving. And a reply with no length was stretched to its close, though a `shutdown` may have
ended it long before. The collector now [tells of that call](reply-ended-by-close.md).
