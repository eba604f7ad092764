# `lock_behind_http2` got no culprit

Found by the suite, which counted it as a miss of `why`.

**Cause.** The scenario was wrong. HAProxy 2.6 corked most requests to its HTTP/2 back end, so the clients' median was about 220 ms from the first second on. The lock did not move their p99, and "no rise" was true. Single requests were rightly blamed on "bytes held back by Nagle's algorithm or a cork".

**Fix.** The scenario gives HAProxy `option http-no-delay`. The lock then has 100% in three of three runs.

**Cost.** None.

**Test.** The scenario, in `make suite`.

**An independent check** ran both forms and agreed. By the clients' own log, the old one had a median of 215 ms before the incident and 218 ms in it, and p99 went from 275 to 281 ms. No right answer could have passed it. The new one keeps the grader, the lock and the streams (35 at once, against 32), and gave the lock 100%. It was still marked as expected to fail, so a miss would have gone unseen: `test_a_lock_behind_http2_is_named` now has no mark.
