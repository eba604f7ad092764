# Probes that are safe and on by default

The lease has since given way to [another guard](rewritten-files.md), and the one deputy to [a collector with no rights](no-rights.md).

**The problem.** With the unit's rights on Debian's 6.1 and 6.12, the collector had no CPU samples and no probes. It saw 0 of 20 failures inside TLS, and `doctor` passed.
Our tests ran as root on 7.3, which needs none of what follows. There were two causes.

1. Debian refuses `perf_event_open` without `CAP_SYS_ADMIN`, and every kernel does so for a probe of the older kind.
2. Those kernels carry a probe into a file that is rewritten in place ([the crash](../bugs/collector/stale-probes.md)), so OpenSSL's were off.

## Keeping probes out of a rewritten file

| Option | Covers | Why not, or cost |
|---|---|---|
| Tie them to a thread that cannot exec | Go and Node.js | nginx and Python have none. It rules out links of many. Kept for Go where the kernel has no such links |
| Probe only what cannot be rewritten: an overlay's lower layer, squashfs | Containers | Not a host's own libssl, and nothing tells an overlay's layers apart for sure |
| Also trust what only root can write | Hosts | A judgment, where a proof was wanted |
| **Hold a read lease on the file** | Every local file system | Chosen. It takes `CAP_LEASE`, and a writer waits for the removal |

The first three were weighed and not built. An earlier note had turned a lease down because "the deploy waits". Only a deploy that writes a running program's file in place does, and that is the one that would crash.

The lease is taken before the file is read for its plan. It is then handed, with the links, to a keeper: one process for each file, for which the lease's signal is `SIGKILL`.
That ends a process in a frozen cgroup of v2 too. A dying process closes its files in no useful order, but what a file held is closed in a later round. So the lease lies in the queue of a socket
that lies in another's, two levels below the links.

| Also weighed | Why not |
|---|---|
| `SIGCONT` to the collector, as at first | It wakes a stopped one, but not a frozen one |
| One keeper for all files | A write to one file would take every Go program's probes away |
| A fork of the collector | Each would pin a copy of its memory. A keeper is our program run again, which stops in its first constructor |

**Versions are no longer compared.** Links of many count if the kernel refuses a negative pid, which came with their fix. Whether it checks instructions is tried on five bytes in a memfd. If it does, no lease is taken.

## Probes for every process

Up to 0.4.0, one set of OpenSSL's probes served all processes when the whole machine was traced. That [was not safe](probes-of-one-process.md).

We had not thought of the collector's own mapping of the file. It got breakpoints too, and the second plan for a file failed in the guest test on 6.1. The mapping is now writable, which the kernel passes over.

## The wider rights

The collector parses other programs' files and messages, so it forks a child at its start and drops `CAP_SYS_ADMIN` and `CAP_LEASE`. The child takes 16 bytes and a descriptor, and makes one of three calls.
This is less of a wall in the chart, where both are user 0 and the runtime's seccomp profile allows `ptrace` and, with that capability, more calls than before.

## The guests

| Option | Result |
|---|---|
| An initramfs with the programs, and `setpriv` with the unit's capabilities | Not built. It would miss the unit's filter of calls and its private mounts, and Node.js or a JVM would have to be copied in |
| 9p | Debian's cloud kernels lack it |
| **The host's `/usr` by virtiofs, and the real systemd** | Boots in 4 to 6 s. Loading the collector takes 6 to 9 s more |

QEMU runs both CPUs on one thread, since kernels have died under its parallel emulation as they patched their own code.
