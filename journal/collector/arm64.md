# arm64

**Problem.** Over half of the new CPUs at the largest cloud are arm64, and every comparable tool builds for it. stitch had x86-64 in its registers, its numbers of system calls, its unwinder, its probes and its assumptions about memory.
We have no such machine, so all below was shown under QEMU, or is argued.

## Is a thread in a call?

Only a call's exit has a hook. When a thread leaves its CPU or wakes another, we report the entry then, and must know whether it is inside a call or on its way back from one. x86-64 keeps `-ENOSYS` in the result's register meanwhile.
arm64 keeps the first argument there.

| Option | |
|---|---|
| In a call if the result still equals the first argument | Wrong whenever a call returns its first argument, as `write(1, .., 1)` does, and is then preempted: an entry with no exit |
| Let the exit's hook mark such a result | The next call often has the same registers, so the mark cannot be cleared safely |
| **Both, and a hook at the entry clears the mark** | Exact. It costs a tracepoint and a look at the thread's seat for each call. We could not measure that; on x86-64 an empty hook costs some tens of nanoseconds |

`test_a_result_that_equals_the_first_argument_is_no_new_call` makes 40,000 such calls from two processes on one CPU.

## The order of memory

Eight places relied on x86-64 keeping stores in order, and loads. BPF has no fence before Linux 6.15. But its exchange is fully ordered by the kernel's memory model, on every machine, so `keep_order` exchanges a word on the stack.
That needs no shared cache line, and does not change the ring's layout, whose mark has 16 bits and so cannot be exchanged itself. User space already read the rings with acquire and release.

Emulation on x86-64 orders everything anyway, so no test can fail here. Reading the code found one more pair: an object's fields must be read after its token, since another CPU may just have replaced it.

## Numbers of calls

Events keep x86-64's numbers, so no format changed, and a stitcher need not know a host's kind. An arm64 collector translates by a table as the first step, and the rules are shared. The slicer had used the build machine's own `SYS_` constants,
which would have made digests differ. `event/syscall.h` is now the one list, and gives the names in answers too.

Two compiler flags matter for digests: `char` is unsigned on arm64, and the compiler fuses multiplication with addition there. With both set as on x86-64, all 108 recordings of the corpus give the same windows and verdicts, byte for byte. We did not try without them.

## Stacks and probes

| Part | On arm64 |
|---|---|
| Unwinding | A rule now says where the return address is: in the frame, or for the innermost one in the link register. Signatures in its top bits are dropped |
| Go | The same check of the stack begins each function, and the kernel emulates its branch. We replaced the byte patterns of x86-64 by the disassembler that OpenSSL's plan already had, so both machines are a few lines of text |
| OpenSSL | The same plan. A handshake has no probe at its end, and was taken to go on while its return address was on the stack. On arm64 the next call need not overwrite that, so we follow frame pointers |
| Python and Java | They name a thread by `pthread_self`, which on x86-64 is a register. On arm64 it lies a structure's size below that register, and the size changes with glibc. Its list of robust futexes is at a fixed place in it, and the kernel knows that address |
| Greenlets | Not done. We find them through the table of thread-local storage, which hangs off the register |
| Spinning | glibc's `pthread_spin_lock` has no `yield`, so it goes by its name |

The guests' nine tests passed on 6.1 and 6.12 as soon as they booted, with functions of Java, Python and Node.js, Go, TLS and nginx's pointers.

## What else was run

Three files of the collector's own tests ran once inside a 6.12 guest, at 20 s a test. Of the 65 that finished, 35 passed, and six more once the tests' own x86-64 numbers of calls were replaced. The other failures were not all explained:

- Fourteen wait on such numbers, or need Go, Node.js, or a controller of CPU that the guest lacked.
- Two of native stacks end before the emulated collector has read their files, or lacked the name of the spin above. A longer run of the same program had the right stacks.
- Two have four processes race to write to one pipe or Unix socket, and got a wrong position that was not marked unsure. **They fail alike in an x86-64 guest.** Our guess is the bound on the time between a call's bytes and its exit, which an emulated CPU passes.
- Six were not looked into, such as one that makes 10,000 connections against a small ring.

An arm64 stitcher under the user-mode emulator took an x86-64 fleet's batches and answered as `--input` does, and an x86-64 one then opened its folder. Stitchers of both kinds have not run side by side: that emulator has 32 timers, and etcd's client alone starts 32 threads.

## A second look

With the tests' numbers of calls made portable, all 71 of `test_streams`, `test_waits` and `test_kernel_corners` ran in a 6.12 guest. 60 passed, the [racing writers](racing-writers.md) among them, and four were skipped.
The earlier six had not been listed by name. None of these seven failures is particular to arm64. QEMU's `-icount shift=0` gives a guest a clock that counts instructions, which tells slowness from faults.

| Test | Cause | Shown by |
|---|---|---|
| 10,000 connections | Its limit of 60 s | Passes with that clock |
| A brief task after a busy neighbour | An emulated turn is not brief | The same |
| A switch after a neighbour | Times were 161 µs off, and it allows 131 | The same |
| The neighbour that took the CPU | It stops after 60 s, before the collector has loaded beside it | Passes with a longer one |
| Packets that interrupt Unix writes | The [stand-in for arrivals](fewer-hooks.md) had come off in the slow start, it seems | Of 1,000 arrivals one early one was missing, and was counted |
| A sync waits for the disk | The guest has no disk | |
| Address translation | The guest has no `nft` | |

Stitchers of both kinds now share a cluster in `tests/guest/test_arm64.py`: one arm64 and two x86-64 take a fleet, and then each kind opens the other's folders. All give the audit and digests of `--input`.
Showing the emulated one only two CPUs still left too many threads for the emulator's timers, so the test gives it dummies. Its checkups of memory therefore do not run.

The build and its guests take about as long as half of CI, so CI only compiles the kernel side for arm64 and checks its stack.
