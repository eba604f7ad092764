# A new process's TLS in a narrow scope: not mended

**The problem.** With `--pid`, `--cgroup` or a command, OpenSSL's probes are tied to one process each, and a new one [waits](../bugs/collector/probes-stall-forks.md) 0.1 s or more for its own.
`graphs/tls_first_failure` and `graphs/reload_hides_endpoints` show what is missed. When the whole machine is traced, [one set serves every process](safe-probes.md#probes-for-every-process).

A fork copies its parent's breakpoints, so they are in the right place from the first instant. But a link of many probes runs its program only for the process that it is tied to,
and an older kind of probe is taken out of any other at its first trap.

| Option | Result |
|---|---|
| Probes for every process, with the program ignoring those out of scope | Not built. Nothing of theirs would be recorded, but each that maps the library would get breakpoints, and pay 0.7 to 11 µs a call. A scope is there to prevent that |
| Probes at once for each new process | It made a forking server [ten times slower](../bugs/collector/probes-stall-forks.md), and would still come a poll late. An allowance of a few would serve only a reload with few workers |
| A perf event that children inherit | Not built. By our knowledge of the kernel, it makes each child's event anew within the fork, from a path in the forking process's memory and with its rights, and fails the fork if it cannot |
| The same, with a probe defined in tracefs | Not built. The definition is the whole machine's and outlives a killed collector, and each fork, new thread and switch pays for seven events |
| An `fentry` program on `uprobe_notify_resume`, which handles the inherited traps | Written, in the commit "Try to read a fork's TLS through the breakpoints that it inherits". The kernel that we test on refuses `fentry` programs with `EPERM`, even for root, so it has never run. Removed |

The last is the one to take up on a kernel that allows it, from Linux 6.10. It needs two things besides the hook, which that commit has. Any tracer's removal of a probe also strips the forks
that only inherited it, so the probes of an ended worker must stay until its successors have their own. And the framers must be told of such a stripping, or HTTP/2's table of headers would shift unseen.
