# How the collector names things

## The problem

Pids, descriptors and kernel addresses are all reused within milliseconds, and any event that
announces a close may be lost or may predate the collector. A name that carries over from one
connection to the next gives a wrong graph with nothing to show for it.

## What was chosen

**Ids are given in the kernel, and user space keeps only a cache.** The first plan had user space
map raw kernel keys to ids. On paper it fails at eviction: a thread that sleeps for a minute must
either be remembered for ever or come back under a new id. So threads keep their id in task
storage, and the kernel defines every id again at its first use in each one-second epoch. User
space forgets whatever was not defined in the last three, and a rename or a move to another cgroup
repairs itself. Ten minutes of making connections, pipes, threads and processes as fast as one
Python process can, with the cluster unreachable, took the collector's heap from 22 to 29 MB; the
spool stopped at its limit.

**An object's entry is checked, not deleted.** It is keyed by the kernel's address and holds a token,
mostly the inode number. A different token means a new object. No close has to be seen, so `dup2`,
exit and lost events need no code, and since the slab allocator reuses addresses the table cleans
itself. A socket has no inode before accept; there the connection's key is the token.

Files and futexes were later moved to tables of their own, for fear that a backup would evict idle
connections. That is a precaution only: with one table, a flood of 700,000 futexes did not evict a
blocked reader's socket.

**A TCP position is sure if the socket moved by exactly the call's bytes while the call ran.** That
needs no shared counter. Four processes racing on one socket, pipe or Unix socket test it against
the bytes that arrive: each position is right or flagged.

**A Unix connection's key is the client's inode number.** The two sockets' addresses would be equal
at both ends too, but a loop of connect and close gets the same two each time.

## Torn keys

The key is a difference of two fields that another CPU may be updating. The first rule was to trust
it once two events agreed, and to send the definition again when it changed. Real recordings then
showed 2 torn keys in 16,008 connections. In the one that we read, accept returned 3 us before the
first bytes arrived. The table had the right key afterwards, but the torn one was the last
definition in the stream. Either of two races explains that: definitions were then read ring by
ring, not in the order of their making, and the mark "to be sent again" could be overwritten.

Now a reading counts only if it was made under the socket's lock, or twice with the lock seen free.
Any other can fill an empty key but never replace one, and whoever changes a key sends it. Three
attempts to provoke the old fault with a synthetic race, over 100,000 connections in all, failed;
it needed a real proxy. The same scenarios, recorded again
with the new rule, had none in 19,183. At the old rate two or three were to be expected, so that
is weak evidence, and the rule rests on the argument.

## A scope that leaked

The self-test first used the same scope variable as the real run, and cleared it afterwards. A
program that had read the old kind could then compare with the cleared pid, 0, which is also the
number of every task outside the collector's PID namespace. About one start in a hundred on a busy
machine took in a foreign process, with all its descendants. The scope is now written once, its kind
last, and the self-test has a word of its own.

A test for it took three tries, each judged by putting the race back in. Starting collectors beside
busy outsiders met the window too seldom, even with two outsiders whose tids collide in the table of
verdicts, so that they are judged at every call: 0 finds in 128 starts on a crowded machine. The test
now sets and clears the scope many thousands of times in one collector, and found it in 9 runs of 10.

## A tier from another process's cgroup

A test failed once with the parent in the tier of a cgroup that only its child had moved into. The
kernel side sent the address of a task's set of cgroups, and user space read `/proc/PID/cgroup` up to
10 ms later and kept the answer under that address. If the process had moved meanwhile, all others in
its old set took its new tier. With the collector frozen during the move this happened every time.
Two more faults lay in the same place: a process that had ended got no cgroup at all, and the kernel
frees a set with its last task and may give the address to another.

Checking the answer of `/proc` against the cgroups' ids would have needed every hierarchy mounted, and
would not have helped an ended process. The kernel side now reads the paths itself, once an epoch for
each set, and only if a rule asks for cgroups.

## Wakes from interrupts

`sched_waking` runs in whichever task an interrupt landed on, and this kernel does not let a program
read `preempt_count`. Following the entry and exit tracepoints of interrupts, soft interrupts and
timers would mean six more programs on hot paths, and would still miss inter-processor interrupts.
Instead we look at where the tracepoint's own arguments lie. Off the task's stack, this is an
interrupt. On it, with no system call number in the saved registers, it is one that broke into user
code. That costs two comparisons.

## Arrivals that the kernel skipped

One recording in a few hundred had a single `recursion` loss. The arrival program also runs for Unix
sockets, with interrupts on, and the kernel skips a program that is already running on the CPU. On
loopback that is rare. With packets steered to the CPU of a busy, untraced Unix writer, as a network
card would, 104 of 6,000 arrivals were lost. A second program on the same tracepoint now handles
what the first one missed, and the same test loses none.

That test later failed once in a dozen runs on two busy cores, with 6 arrivals missing and no loss
counted. With 100,000 arrivals a run it showed in about one run in four, in bursts, and with the
collector from before any tuning too. We first suspected the second program's note of the last socket.
But in one recording all 24 reads that lacked their arrival had slept and lacked their wake as well,
and 6 lacked a `switch_in`; the kernel's counts of skipped runs were 0 for those two programs. The
three have in common only that they run while another task has the CPU. We conclude that this
machine's kernel runs no program while certain of its own tasks are current; we did not look for
which. The test now wants an arrival wherever the wake was seen, and 95% of all.

## Multipath listeners

Go listens with Multipath TCP from 1.24 on, and such a socket has protocol 262, so it was not taken
for a listener. The kernel's `mptcp_stream_accept` hands a plain client a plain TCP socket, so all
that was missing were the arrivals before the accept: a test with such a listener found none. It is
now a listener like any other. The subflows of a true multipath client are TCP sockets on the same
port that no call ever reads, so they are left out by `is_mptcp`. We tested with Python's sockets,
not with a Go server.

## Linux 6.1

The programs loaded on 7.3 at nearly the first try, in 3,000 verifier steps, which said nothing of
older kernels. Booting Debian's 6.1 under QEMU and running the tests there found two faults:

- The compiler had merged a loop's two bounds into one that the verifier could not follow, and it
  gave up after 270,643 steps. With the bounds kept apart it took 17,000.
- A weak reference to `bpf_rdonly_cast` made libbpf search the modules for it, which needs
  `CAP_SYS_ADMIN`. Kernels without it now get a second build of the same source.

In one run the emulated kernel reported a soft lockup with a collector as the current task, and its
stack was not logged. It did not return in three more runs of the tests, nor ever without
emulation, and we do not know its cause. A later run on 6.12 died of an `int3` in the kernel's own
patching of a tracepoint, which points to QEMU's parallel emulation of code that changes.

## The stitcher traced itself

Installing the package on a bare Debian 12 with nginx and a Python back end showed it. With the
default scope the collector traced the stitcher beside it, whose calls from that same collector then
counted as nearly ten requests a second of 100 ms each. `why` kept the entry tiers apart, but the
latency metric gave a p99 of 110 ms, above the 77 ms of the incident itself.

Leaving out a program by its name was set aside, since names decide nothing else. The kernel side now
compares a task's executable with the collector's own by inode, which it notes during the self-test.
It checks again at exec, since the service manager that forks a stitcher is itself traced. In the
same trial afterwards, p99 was 2 ms before the incident and 78 ms in it. This change has not been
loaded on 6.1.

## What the events mean

- **An entry** has no hook of its own. Its time is when the call first left the CPU, woke a thread or
  sent on TCP. A call that did none of these looks instant.
- **A close** names a socket or pipe that the process has used. A process that ends closes them all.
- **Ids** are given in the kernel, at the event, and never reused. A stream that has used four
  billion is closed, and the collector exits with 1 to be started again.
- **A TCP connection's key** is the sequence numbers of its two first bytes. It is equal at both
  ends through address translation, and for connections older than the collector.
- **A Unix connection's key** comes from the client's inode number and the machine's boot id.
- **Byte positions** are read from TCP's own counters, and counted for pipes and Unix sockets. A
  position is flagged `unsure` if calls may have overlapped in one direction, for io_uring, and for
  a pipe or Unix socket that is older than the collector or than the last `recursion`, until it has
  run empty with both ends traced by this one.
- **A waker** is named only if it is in a system call of its own. A wake by an interrupt, a soft
  interrupt or a kernel thread has none, and that includes TCP on loopback.
- **A switch out** is `preempted` (with the thread that took the CPU), `throttled` by a cgroup's
  quota, `disk`, or `sleeping`.
  Before Linux 6.18, a thread that is woken in a throttled cgroup gets one too.
- **A switch in** names the thread that had the CPU. If that one is not traced, it names the untraced
  thread that had most of the CPU lately: a lead counts for up to 16 ms, and ends when the CPU idles.
- **A futex** is its process and address, or in shared memory its file and offset. It gets a label
  some milliseconds after its first wait: its symbol (`ledger_mutex`), or else the function that
  waited (`in Ledger::Commit`). Labels come from the binaries' own symbol tables.

A thread that is older than the collector is traced from its next exit from a system call. Definitions, gap markers and batch headers are not events.
An arrival that the kernel does not report is not counted, since the read that follows tells the same. To find a futex's call site the collector unwinds 1 KiB of the waiter's stack.
