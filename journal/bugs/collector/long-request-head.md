# What followed 2 KiB of a request's head was missed

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** With cookies of 3 KB, `--request-id` missed one request of each kept connection.

**Cause.** The kernel copied 2 KiB, and more only once a head had been cut.

**Fix.** The kernel follows a head to its blank line, also across reads, up to 64 KiB. [What is copied](../../collector/what-is-copied-of-a-request.md) has the cost, and the design that failed.

**Tests.** `test_a_long_request_head_is_read_whole_in_any_number_of_reads` and `graphs/ways_of_replying`.
