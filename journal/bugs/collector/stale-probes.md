# Old probes crashed a Go service that upgraded itself

**Found by** the outside check of the collector: SIGSEGV in 18 of 18 upgrades on Linux 6.1 with the collector frozen, and a hang in 5 of 30 with it running.

**Cause.** A probe is tied to a task and an inode. `uprobe_mmap` places it whenever that task maps the inode, and both survive `cat v2 > service && exec ./service`.

**Fix.** The kernel's filter is `target->mm == mm`, for any thread, while the program runs for all threads of that address space. So Go's probes are tied to the runtime's monitor thread, which never execs and
dies with its program. A link of many probes takes only a process, so it is used only from Linux 7.3. There, changing any byte of a probed instruction kept the breakpoint out, and changing one after it did not.
We did not find which release began that. OpenSSL has no such thread, so before 7.3 it has no probes without `--risky-probes`.

Two collectors also share the kernel's saved instruction. Each now locks a byte for the inode and version that it probes, and waits while another version's is locked.

| Also weighed | Why not |
|---|---|
| `remove_on_exec` | It detaches the event, and leaves the probe until its descriptor closes |
| A helper process that removes probes | It can be frozen too, and races the exec |
| A lease that kills such a helper | The deploy waits for the removal, and it needs `CAP_LEASE` |
| Trusting libraries under `/usr/lib` | Root can copy over them |

**Cost.** Before 7.3, no frames inside OpenSSL by default. From 6.10 to 7.2 Go's probes need `CAP_SYS_ADMIN` and go more slowly. On 7.3 one probe sits on a push of one or two bytes, which new code could match by chance.

**Tests.** The first three of `tests/collector/test_harm.py`. In QEMU, no upgrade failed on Debian's 6.1 or 6.12.

The version first included the file's time, so after `touch` a collector waited for its own probes (`test_a_program_that_was_touched_still_gets_probes`).
