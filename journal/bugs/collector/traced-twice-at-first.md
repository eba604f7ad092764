# A new process in two collectors' scopes was traced twice

**Found by** the outside check of the collector.

**How it showed.** Servers that a traced shell started in another collector's cgroup gave 1,020 requests for 600. One that forks for each connection gave 400 for 200, for as long as it ran.

**Cause.** A process was claimed only once it had lived for half a second, since each claim searches the kernel's list of locks.

**Fix.** Every collector holds one common lock, and so knows whether it has company. If it has, it claims a process when it first sees it, before its events are batched. Claims of ended processes are let go
after two seconds. What a ceded process starts in its own cgroups is left to the other collector by the kernel side, with no claim, so that a server's children stay on its host.

**Cost.** For a lone collector, one system call in each poll that brings a new process. With company, three for each of up to 512 new processes a second. A ceded process's calls now look up a table.

**Tests.** `collectors/two_scopes_count_twice`, `collectors/forks_in_two_scopes`.
