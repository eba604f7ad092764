# An error behind long rows, and a request behind a long body, were missed

**Found by** the outside check of the collector, as a lead, in 0.6.0. The second was a known issue.

**How it showed.** A MariaDB error that followed 300 KB of rows had no status. It needs a write of over 64 KiB, so it repeated only with a large network buffer: 10 of 10 with `net_buffer_length=1M`, and none of 30 with the default. A request that was read with the body of an answered one had no endpoint. Both were marked `frames_lost`.

**Cause.** Of a long transfer's end, the kernel copied 16 bytes.

**Fix.** It copies 1 KiB for databases and for HTTP's requests, unless the ring is half full. MySQL's longest error has 525 bytes. A request of over 1 KiB behind a body is still missed once on its connection, and marked.

**Cost.** Up to 1 KiB more for each long transfer.

**Tests.** `test_an_error_of_mysql_is_found_behind_rows_in_one_long_write` and `test_a_request_is_found_behind_the_body_of_one_that_has_had_its_reply`.
