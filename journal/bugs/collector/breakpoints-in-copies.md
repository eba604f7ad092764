# Breakpoints get into copies of a probed library

**Found by** the outside check of upgrades, on Linux 6.1 and 6.12. It is open, and no fix has been tried.

**How it showed.** Under the packaged collector, `git add` of a libssl in use stored 7 bytes of 0xCC, and `curl` died of SIGTRAP with that copy. `node --use-largepages=on` copies its own text to anonymous memory, and died at its first TLS request.

**Cause, by reading.** When the whole machine is traced, `OpenSslWatcher::Place` probes the file for `kEveryProcess`. The kernel then writes breakpoints into every private mapping of it, executable or not.

**What to try.** Probe each process by itself, once it has used a socket. A new process's first TLS calls would then go unread, which `test_python_is_read_inside_tls_even_in_a_process_that_has_just_begun` forbids, and the limit of 128 would count processes.

**Test.** `test_a_copy_of_a_probed_library_has_no_breakpoints`, expected to fail.
