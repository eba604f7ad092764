# `drain` reported a failure when `--cluster` named only the stitcher that left

Found by the outside check of operations.

**Cause.** The command polled only the addresses that it was given.

**Fix.** It first learns the live stitchers, and asks those when no given one answers.

**Cost.** One more call when the command starts. Its time was not measured.

**Test.** `test_a_drained_node_leaves_and_the_deep_audit_matches_the_recordings` now drains that way.
