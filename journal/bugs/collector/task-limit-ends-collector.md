# A server at its limit on tasks ended the collector that ran it

**Found by** the outside check of the collector.

**How it showed.** `collect -- SERVER` exited with "Resource temporarily unavailable" after an early burst of connections.

**Cause.** Threads were started at their first need, and the failure was not caught. The spool's threads also end when idle, so they could fail at any time.

**Fix.** The unwinder's threads start with the collector. The search for words and the spare hooks try again later. A pool queues a job for a busy thread, and with none the loop writes to disk itself.

**Tests.** `test_a_collector_that_can_start_no_thread_still_names_functions`, and two of `ThreadPool.*`.
