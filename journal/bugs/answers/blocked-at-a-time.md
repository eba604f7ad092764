# A loop was said to be blocked for longer "at a time" than it was

**Found by** the trials of [who occupies a wait](../../answers/who-occupies-a-wait.md).

**How it showed.** A sleep of 150 ms was told as 300 ms at a time.

**Cause.** The figure is the sum of one request's holds. The first recording was not at hand, so it is not proved that this was its cause.

**Fix.** The sentence says "a request". A lone thread that rests in an epoll is a loop, though it never has two requests in hand.

**Cost.** None.

**Tests.** The sentence is in `sentence_test.cc`. `verdicts/lone_loop_is_a_worker` has the lone loop.
