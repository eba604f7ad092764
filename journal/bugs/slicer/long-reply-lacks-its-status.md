# A successful reply of several writes had no `http_status`

**Found by** the outside check of the collector, in 0.6.0.

**Cause.** Only a reply's first frame has the number, and its last overwrote it. FastCGI's frames never had it.

**Fix.** A frame with no number keeps the last, and the three HTTP framers share `SetHttpStatus`. A reply in HTTP/1 or FastCGI whose status was not seen at all is marked `guessed_outcome`.

HTTP/2 is left out of that mark. On a connection that is older than the collector many statuses cannot be decoded, and answers already count those as unseen.

**Cost.** None.

**Tests.** `FramedTurns.AReplyKeepsTheNumberOfItsStatusOrSaysThatItHadNone` and `graphs/ways_of_replying`.
