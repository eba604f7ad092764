# Four things that the collector saw and did not tell

## Missed switches

Some kernels run no program at a few switches and wakes, up to 3 in 1,000 on a crowded host. Only the log said so.

A seventh reason under `lost` was the obvious form. But `lost` means a gap: requests near one are marked, an alert fires, and scripts take a count above 0 for a fault. It would never be 0
on such a host. It would also have changed four stored formats. So the count is a field of its own, at the end of the batch's header, where older readers pass over it. `status` shows it for each host.
In answers, the stretch before a thread that ran again unseen was already `unknown`, and now has the reason. A missed wake only hides a wait for a CPU inside the sleep before it.

The test takes the programs off their tracepoints for a moment, with the switch of `lab/overhead`.

## Two collectors on one process

The cluster compares scopes when a stream opens, and a process can move later.

| Option | Verdict |
|---|---|
| Describe the scope again every few seconds, and let the cluster refuse | It samples 16 processes, and its only remedy is to end a whole host's tracing |
| A BPF map that all collectors share | Containers share no place to pin it |
| **A lock on one byte for each process, in the file that collectors already share** | It ends with its holder, and the loser gives up just that process |

The byte is a keyed hash of the process, so collectors of different clusters do not meet. The kernel keeps a file's locks in a list, so only processes that last get one, and 2,048 at most.

Two faults of my first draft, found by thinking through the test: a claim that aged while its process idled made both trace it again after each pause; and a process that
moved from one traced cgroup to another was traced by nobody, since the first collector kept its claim. Claims now last, and the kernel side says when a process leaves.

## Frozen and stopped threads

A paused Go container was "waiting for a CPU": its goroutines were ready and no thread ran them. The switch has the fact. The freezer of cgroup v1 has a task state, that of v2 a flag, and
a stop signal two states. A new kind of time would have needed new rules in every walk. `throttled` already means "could run, and is not let", for threads, lock holders and
goroutines, so a stop is that with a reason. The reason travels as a sample without a stack, and is looked up by process, only for hops of a millisecond or more.

My first version trusted v2's flag alone. A parent in `vfork` has it too, so every `posix_spawn` looked frozen, as a reviewer found. The freezer's sleep is the interruptible one.

Not seen: v1 freezes a thread in a futex wait or a timed sleep where it lies, with no switch. A server's other threads still show the stop.

## A datagram's peer

A slow name server was "untraced peers". A connected UDP socket has its peer in the same fields as a TCP one. musl's resolver does not connect, so the address of `sendto` is read too,
and dropped once the socket has sent to a second one. A guess that was wrong: that Go would then work too. A goroutine parks in no system call, and a datagram has no arrival, so
the read that ended the wait was taken to be older than the wait.
