# A long download took the calls that other requests left behind

**Found by** following a lead of the outside check of the requests.

**How it showed.** Node.js sent a file for 4 s, while 100 requests each made a call from a timer after their replies. The download got 61 of the callees, and their time, as `inferred`.

**Cause.** A reply that goes on takes any loose call that began since its last write, even if the loop has slept since the answer.

**Fix.** It takes no such call if another reply was written meanwhile, and it is a download that has a length or is written by the clock. It now gets 2 to 9, whose answers came just as it wrote.
A download in chunks that a poll wakes is left as it was: one that is compressed in a pool sleeps between each of its own answers and its write.

**Cost.** On a busy loop, a download with a length that sleeps between its own call's answer and its next write loses that call, whose callee then counts as a request.

**Tests.** `BesideADownload.*`. `graphs/download_takes_calls`, since [the rest were mended](../../slicer/rivals.md#a-download).
