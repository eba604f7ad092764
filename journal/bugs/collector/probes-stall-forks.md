# Tracing made a forking TLS server ten times slower

**Found by** the outside check of whole systems: socat, forking 250 times a second, went from a p99 of 19 ms to as much as 296 ms.

**Cause.** Each child that lived 0.1 s got probes. To place or remove one, the kernel takes a lock that every fork needs, and then that of each process which maps the library.

**Fix.** A process must be older the more of its program's have lately begun or ended young: see `runtimes/patience.cc`. Go programs that are run again and again wait likewise.
On a busy machine, six rounds gave a median p99 of 63 ms untraced and 69 ms traced, and only the parent had probes. Before, three rounds gave 75 and 350 ms.

**Cost.** Short connections of such a server have no frames inside TLS. A server's many workers wait up to 2 s for probes.

**Tests.** `test_few_processes_of_a_forking_tls_server_get_probes`, `Patience.*`.
