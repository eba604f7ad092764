# Who keeps a disk busy

## The problem

When a backup fills a volume's throughput, commits wait for the disk, and the verdict said only that. A wait for a CPU names who had it.

## Options

| Option | Why not |
|---|---|
| The block layer's tracepoints | Not built. By reading, a request that a cgroup throttles is queued by a kernel worker, and so is all writeback. Those are the two usual cases. They also fire for every request |
| A tracepoint for each page that is dirtied | Not built. It misses reads, and costs a heavy writer most |
| Traced threads that wait for a disk at the same time | Not built. The backup is seldom traced, and events do not say which disk |
| **Each task's own counters of bytes, read as it goes to sleep for I/O** | The switch is already hooked. The call's first argument gives the file, and so the file system |

Each file system remembers its busiest user, by bytes that halve every half second. A traced thread that comes out of a wait there names it, if it is of another process and has at least 1 MiB and eight times the waiter's bytes. The holder is `inferred`, since the disk may be slow for other reasons too.

## Result

In `verdicts/backup_on_the_volume`, "waiting for the disk" became "waiting for the disk, at least in part behind backup". With the backup on another volume and the cap lowered, nobody is named.

## Not seen

A writer that never sleeps for its I/O, I/O through `mmap` or io_uring, and two file systems on one device. The cost was not measured: it is two operations on a map for each sleep for I/O on the host.
