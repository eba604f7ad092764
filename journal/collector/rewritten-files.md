# Guarding a probed file without stopping its writer

**The problem.** Before Linux 7.3 a probe follows its process into a file that was rewritten in place, and [crashes it](../bugs/collector/stale-probes.md). [A lease](safe-probes.md) prevented that, but it gave `EAGAIN` to a writer that would not wait, made any other wait, and was held by the collector itself while it planned probes. Under `--risky-probes` nothing guarded the file, and a probe kept its volume busy.

Something must wait. The kernel's filter is `task->mm == mm`, so it holds again after an exec, and only user space can remove a probe. But the danger is not the write. It is the next mapping of the file.

| Option | Writer | Crash | Why not |
|---|---|---|---|
| A lease | Waits, or gets `EAGAIN` | If the collector is frozen for 45 s | Replaced |
| Remove a process's probes when it execs | Free | If `cat` and the next exec beat the removal, which takes 0.5 s on 6.1 | A race that it would mostly lose. Not built |
| Take the lease only at an exec | Free | If the collector is frozen | Not built |
| fanotify's permission for every open | Waits for an answer, as do all readers | No | A frozen collector would stop every program that loads libssl. Not built |
| Hardware breakpoints | Free | No | A thread has four, and OpenSSL needs seven. Not built |
| **fanotify's permission, ignored until the file is written** | Free | No | Chosen |

A mark's mask of ignored events is cleared by the kernel, within the write, unless it was asked to survive (`send_to_group` in `fs/notify/fsnotify.c`, the same in 6.1 and 6.12). So the keeper asks for permission events and ignores them. No open waits until the file has really changed. From then on each does, until the keeper is gone.
fanotify cannot send a signal, so an inotify watch kills the keeper, which works in a frozen cgroup of v2. The fanotify group lies in the queues of sockets, as the lease did, and is released after the links.

Every probed file now has a keeper, which makes the guard and the links itself. The collector never holds either, so it can be frozen at any step.

**What is left.** The next open after a rewrite waits for the removal. Under the freezer of cgroup v1 it waits for the thaw, where it used to crash after 45 s. A write on another client of a file server is not seen, so such files still need `--risky-probes`.

## The volume

A link holds its path, and so its mount. Its removal takes grace periods, and `umount` comes a millisecond after the process's end, so no promptness is enough. The keeper therefore probes through a detached copy of the mount (`open_tree`), and the unwinder maps a Go program's tables through one. The kernel copies only mounts of the caller's namespace, which is why the unit has `CAP_SYS_CHROOT`.

That alone would hide a hold on the device: `umount` would succeed while a stopped collector kept the file system alive. So the keeper also watches each process by a pidfd, and removes its probes at its end.

**Tests.** `tests/guest/test_rewrites.py`, `test_a_stopped_collectors_probes_stay_out_of_files_that_are_rewritten`, `test_a_volume_is_free_once_its_probed_process_has_ended`.

## Only probed processes wait

Breakpoints go only into a probed process, yet every open waited: a backup's, or that of each new program that loads the library. fanotify has no filter by process, so something must answer for the others.

| Option | Why not |
|---|---|
| The keeper answers | It must die at the write, since a frozen process can do nothing else |
| The chief answers | Frozen, it would hold the guard until the thaw |
| **A second process, which the end of a socket kills** | Chosen. That socket is buried with the guard, so it closes after the links |

The two share a table of probed pids. An answer names its event by a descriptor, so those of unanswered events must stay open, and after 512 the process ends and all wait. If it is frozen, all wait as before.

The first version had a harm of its own, which we read in the kernel's sources and did not see. To remove a probe, the kernel restores the old byte wherever it finds a breakpoint at that offset, in any process that has some probe. So a process that maps the new file is damaged if that has 0xcc there by chance. Placing no probes while a removal lasts would not cover other tracers' probes. So the new content is read at each probed offset, and if one has that byte, or lies past the end, all wait as before.

**Test.** `FileGuard.*`.
