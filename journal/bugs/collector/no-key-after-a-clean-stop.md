# A collector that started in an outage had no key

**Found by** the second outside check of the collector and connectors: after a clean stop and a start in an outage, 100 jobs ran, and their requests said `not_taken` for good.

**Cause.** A clean stop deleted the spool's `secret`. Without it, messages have no marks and uncommon names no ids. Named statements were hashed with an empty key. Locked files and Unix sockets were not, as the check had feared: they have a random key until the secret comes.

**Fix.** The secret stays in the spool. It may be a replaced cluster's, so a collector looks for the right one at each step of its first seconds. Without any, statements get a random key.

**Not mended.** A host that has never reached its cluster has no key. To hold its batches back and key them later, the spool would have to keep plain hashes, and the shipper rewrite what it now only copies. That was not tried.

**Tests.** `test_an_endpoints_id_is_shared_by_a_cluster_and_confirms_no_guess[False]`. `test_a_new_host_that_starts_in_an_outage_has_ids` is expected to fail.
