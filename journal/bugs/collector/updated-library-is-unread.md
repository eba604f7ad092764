# A package's update hid functions, and frames inside TLS

**Found by** the second outside check of clients and connectors.

**How it showed.** After libc or a server's own library was replaced by a rename, its stacks had no functions. After libssl was, and nginx reloaded, 0 of 50 replies with 503 were `failed`, and the log said nothing.

**Cause.** Libraries were opened by their paths, and a replaced one has none.

**Fix.** They are opened through `/proc/PID/map_files`. Reading the process's memory instead needs the same right to its files and gives no symbol table; holding every library open from the start
misses those replaced before the collector came, and pins deleted files.

**Cost.** The unit grants `CAP_CHECKPOINT_RESTORE`, to follow those links, and `CAP_DAC_READ_SEARCH`, to enter another user's folder of them. The collector could already read all memory.

**Tests.** `test_a_library_that_an_update_has_replaced_keeps_its_names` and `test_the_library_is_found_after_a_chroot_or_an_update`.
