# Verdicts named a function that was unloaded or never ran

**Found by** the outside check of the collector.

**How it showed.** After a plug-in was replaced and loaded again, `why` named a function of its old release. In a program with two segments of code it named one that never ran.

**Cause.** A mapping was known by its range and path for 60 s. Every mapping was placed by the file's last segment of code.

**Fix.** A stack's files are compared with their paths every 50 ms at most, and the maps are read again if one differs. A mapping is placed by the segment that has its offset.

**Cost.** One `stat` for each file in a busy process's stacks, 20 times a second.

**What is left.** Another library at the same address is noticed within a second. A runtime's symbol map is read again only after 60 s, unless it lacks an address.

**Tests.** `test_a_library_that_is_loaded_again_after_a_deploy_has_its_new_names`, `test_each_segment_of_code_has_its_own_functions`.
