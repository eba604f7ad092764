# `otlp --follow` skipped all spans while its key was refused

Found by the second outside check of the collector and connectors. The receiver answered 401 for 10 s, until the exporter was restarted with the new key. Only 217 of 401 requests ever arrived.

**Cause.** Only the failures that OTLP calls retryable were retried. Any other counted as a refusal of those spans, and the exporter's position moved past them.

**Fix.** A reply that is about the exporter and not about its spans (401, 403, 404, 405, 407, 415, a redirect or a sign-in page) is retried by a follower. That departs from the specification, which is written for libraries that cannot keep spans. Exiting would have kept the position too, but a gateway's brief 404 would then end an exporter that nothing restarts. 400 and 500 still skip, since one bad batch must not stop the export.

The first form took any 200 that was not OTLP's for a sign-in page. The outside check of the change found that a gateway which answers `OK` then got the first batch for ever, so only HTML counts.

**Cost.** A follower with a wrong endpoint sends one batch every 15 to 30 s for ever, and logs each.

**Test.** `test_a_follower_that_is_turned_away_skips_nothing` and `test_a_follower_goes_on_after_a_success_in_other_words`.
