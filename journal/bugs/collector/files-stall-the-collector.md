# A traced program's files could stall or bloat the collector

**Found by** [a second reader](../../collector/collector-review.md) of the collector, and then shown: with a stopped FUSE server under a program no more batches came, and a small packed section took 400 MB.

**Cause.** Names, code and Go's tables were read on the thread that drains the rings. libdw unpacks `.gnu_debugdata` and reads `.eh_frame` at any size.

**Fix.** That thread now touches a file only on a local file system. Elsewhere a new instruction is described in the background, and Go's names are copied beforehand. The packed symbols are
first unpacked into 16 MB, and unwind tables may have 64 MB. Handing every new instruction to another thread would have made the rings wait for the scheduler on a saturated host.

**Cost.** On a file server, the first sample at each instruction has no function, and a link's name does not name the tier. Each probed Go program's names take memory. While a server is dead no
stack gets names.

**Tests.** `test_a_dead_file_server_under_a_program_does_not_stop_the_collector`, `test_a_programs_packed_symbols_cannot_bloat_the_collector`.
