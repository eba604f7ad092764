# A collector with no rights

**The problem.** The collector parsed traffic, ELF, DWARF, Go's tables and processes' memory with `CAP_BPF`, `CAP_PERFMON` and `CAP_SYS_PTRACE`, and under `sudo` as plain root. One mistake in a framer or in libdw gave the host away.

| Option | Why not |
|---|---|
| A parent with rights, and a child that parses | Nearly all of the collector parses. And `SIGSTOP`, `SIGKILL` and the unit's main pid would then mean the wrong process |
| A child for framers alone | It leaves the largest parsers, and adds a copy of every excerpt |
| Send each `open` to a broker through seccomp's notifications | No call site changes, but a process can have only one listener, and a container's runtime may have it |
| Change to another user | The spool, the certificates and a local stitcher's trust all go by the user, and the unit and chart have no `CAP_SETUID` |
| **Keep the pid and the user, give up the rest, and ask deputies** | Chosen |

None but the last was built. It works because Linux checks rights when a BPF map, a program or `/proc/PID/mem` is opened, and not when it is used. So the rings and the reads of memory involve no deputy.

User 0 with no capabilities still owns `/etc/cron.d` and Docker's socket. Landlock and the filter of calls close that. Both, like capabilities, belong to a thread, and the collector has threads by the time that its programs are loaded, so each restricts itself in a signal's handler.

**Wrong guesses.**

- That `SIGSYS` would reach every thread. The lab's preloaded switch blocks all signals, and the collector waited for ever. It now uses the one that glibc lets nobody block.
- That the deputies were outside every scope. Under `--pid` of an ancestor their letters were traced.
- That a collector whose ids are used up could load its programs again. A deputy now runs its command line anew, and the old process waits.

**Cost.** Milliseconds of CPU a second, beside 0.5.0 on the same processes, on a crowded VM. The deputies hold 7 MB, mostly shared.

| Load | 0.5.0 | The collector | Its deputies | Orders a second |
|---|--:|--:|--:|--:|
| nginx under one busy client | 80 | 81 | 9 | 143 |
| A Python process that computes | 5.8 | 6.2 | 3.3 | 29 |
| A shell that runs `sleep 0.01` again and again | 56 | 69 | 37 | 770 |

An order costs 50 to 110 µs, since it finds the caches cold. None is made for an event or a request, only for a new process, a new sampled instruction, or a check that a file is unchanged.

**A dead file server** now stops a clerk and not the collector's thread. After 2 s that clerk is set aside, orders about the same process fail at once, and another clerk takes the rest. Only the first reading of a file's tables is still done by the collector, through a descriptor.

**What is left** is in [the manual](../../docs/security.md#the-collectors-rights). The largest part is that a subverted collector can read any memory, and order a probe at any offset. To check an offset, a keeper would have to parse the code.

**Tests.** `Confined.*`, `tests/collector/test_rights.py`, `test_go_and_the_cpu_are_seen_while_only_the_deputies_have_rights`, `test_a_dead_file_server_costs_other_programs_no_names`.
