# A volume could not be unmounted just after its server had ended

**Found by** the outside check of the collector.

**How it showed.** 23 of 24 unmounts failed as busy, for up to 1.1 s.

**Cause.** The unwinder kept each program open, for the names of its symbols, until its next sweep.

**Fix.** It closes the file once it has the tables, and opens it for a moment for each new instruction.

**Cost.** A function that is first sampled in a process's last instants has no name.

**What is left.** A probe holds its file's mount until the kernel has removed it, and a Go program's tables stay mapped.

**Tests.** `test_the_file_of_a_program_is_not_kept_open_once_it_has_been_read`.
