# Every CONNECT was `unsplit`

**Found by** an outside check of the protocols: 0 of 20 requests that called out through Squid were complete.

**Cause.** The reply that opens a tunnel ends its framer. It then [passed for a reply to no known request](unframed-passes-for-whole.md).

**Fix.** No reply is stray if its connection was HTTP/1 until then.

**Cost.** None.

**Test.** `test_the_reply_that_opens_a_tunnel_is_not_told_to_be_missed`.
