# A client that left before nginx accepted it was a failure

**Found by** a check of stitch against clients' records. The fix for hang-ups had brought it.

**How it showed.** nginx logged 499, and 20 of 20 requests were `failed`. So were 113 of 600 whose clients closed at once.

**Cause.** nginx learns of the FIN from the poll before its read. A FIN behind unread bytes repeats their arrival, but the collector dropped that repeat on a socket that had not been used yet.

**Fix.** It is reported there too. None of either set is `failed`.

**Cost.** One event for such a connection. Earlier collectors, and Linux before 6.3, do not report it.

**Test.** `test_data_arrives_before_accept_and_a_fin_is_no_data`, which asked for one arrival and now asks for two at one position.
