# Five facts that vague verdicts lacked

**The problem.** On new incidents, `why` found the right threads and could not say what for. Each time we asked which recorded fact would decide it.

| Incident | It said | The fact |
|---|---|---|
| An import holds SQLite's write lock | "sleeping in add_to_cart" | The refused `fcntl` was recorded all along, with its first byte. Its count of bytes and its kind are new. SQLite takes and frees other bytes of the same file between the refusal and the sleep |
| PostgreSQL has no connection left | "the errors begin in app" | The error that ends a login is the status of that turn, as MySQL's was |
| A deadlock in Java | "waiting on a lock" | A stack was taken only when a sleep ended |
| A lock's holder waits for a slow peer | No function | A `read` or `poll` of 30 ms or more is sampled, 20 times a second at most. Reads of accepted TCP sockets and `epoll` are waits for work, and are not |
| CPython collects garbage | CPU in the function that allocates | The interpreter's own `collecting` flag, since a stripped program has no `gc_collect_main` |

## The stack of a thread that still sleeps

| Option | Why or why not |
|---|---|
| Copy the stack as each sleep begins | 8 KiB for every wait, of which nearly all are short |
| A sleepable iterator over tasks, with `bpf_copy_from_user_task` | It walks all of the machine's tasks, and may wait for a page on the thread that drains the rings |
| `/proc/PID/task/TID/syscall` | It has no frame pointer, which V8's frames and Java's interpreted ones need |
| **Look through the threads' seats each second, and let user space read the stack** | Chosen. The others were not built |

A wait with no timeout, or for a Java lock, is sampled after 1, 2, 4 s and so on. So idle workers cost ever less, and a first sample that came before its binary was read is made up for.
The price is a second walk of Python's frames, in user space. A thread that found its seat taken is missed: about 5% of 200.

## Whose collection it is

The flag is the interpreter's, and a thread that has let go of the interpreter's lock can run meanwhile. A sample is marked only if its innermost frame is in the interpreter's own file.

## Where a library was entered

A label kept only the two ends of a run of libraries' frames, so `sqlite3_step` was lost between `clock_nanosleep` and the interpreter. The outermost named frame of each native file now stays too, inside the application's innermost function.
