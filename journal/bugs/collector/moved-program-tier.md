# A running server changed tier when its file was moved aside

**Found by** the outside check of the collector: `web`, then `server.old`, for one process.

**Cause.** The file's present name was taken each second.

**Fix.** The first name holds until the process execs. It cost nothing.

**Test.** `test_a_program_keeps_its_tier_when_its_file_is_moved_aside`.

**The first fix missed workers** that were forked after the move, as nginx's are at a reload, which the second outside check of clients found. The first name is now kept for the open file, which a fork shares, at no
measured cost. The same test forks.

That in turn gave a new program the name of an ended one, whose open file had had the same address and inode. Only a process that has run no program since its fork inherits the name (`test_each_name_of_one_file_is_a_tier_of_its_own`).
