# A trace's arrow started in no slice

**Found by** the outside check of the connectors.

**How it showed.** 27 of 81 arrows were of calls that followed their caller's reply.

**Cause.** An arrow started at its call's time.

**Fix.** It starts at the end of the caller's hop at the latest.

**Cost.** None.

**Tests.** `test_every_arrow_of_a_trace_starts_in_a_slice`.
