# Collectors of different commands were refused as duplicates

Found by the outside check of the collector. Each ran in a PID namespace of its own, with its parent's `/proc`.

**Cause.** Both were process 1, and read `/proc/1`, which was another process.

**Fix.** A pid is translated through a pidfd, as the rest of the collector already did.

**Cost.** None.

**Test.** `test_collectors_in_two_containers_that_see_one_proc_both_run`.
