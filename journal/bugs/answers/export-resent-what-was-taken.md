# An export sent its first batch for ever

**Found by** the outside check of the connectors.

**How it showed.** A receiver answered 200 over TLS with no length, and closed with no goodbye. 23 of 240 requests arrived, up to seven times each. Heads of over 8 KiB did the same.

**Cause.** Any error in reading a reply passed for a failed connection.

**Fix.** Such a close ends a reply that has no length, and a head may have 1 MiB.

**Cost.** None.

**Tests.** `test_only_a_receivers_own_reply_counts_as_delivery[a long head]`. The close over TLS was checked only by the finder's script.
