# Many Go processes used up the collector's descriptors and threads

**Found by** the outside check of the collector. With 450 it could neither spool nor connect. When 200 ended under a limit of 100 tasks, it aborted.

**Cause.** It never raised its soft limit of 1,024 files, and probes could take them all. Each removal started a thread, and a failure threw in a destructor.

**Fix.** It raises its limit after the command's fork, and probes leave 1,024 descriptors or half. Sixteen removals run at once, and one with no thread is done in place.

**Cost.** A stop with hundreds of probed processes takes a little longer.

**Tests.** `test_the_collector_raises_its_own_limit_on_files_and_not_its_commands`, `test_probes_leave_descriptors_for_the_rest`, `test_probes_are_removed_when_no_thread_can_be_started`.
