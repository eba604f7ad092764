# A rename after a clean stop left the default spool behind

**Found by** the outside check of the operator's tools.

**How it showed.** The host got a new id. Its key and receipts stayed in the old folder.

**Cause.** A spool was recognised by the notes of its streams, which a clean stop removes.

**Fix.** A default spool has a file `last-user`, with the machine, scope and cluster of its latest collector. If several folders fit, one with undelivered streams goes first, and then the latest.
A folder that only 0.6.0 has used lacks the file, so a host that is upgraded and renamed in one step still gets a new id. Nothing in such a folder says whose it is.

**Test.** `test_a_host_that_is_stopped_and_renamed_keeps_its_id` in `tests/test_spool.py`.
