# Stacks: from "on the CPU" to a function

## The problem

A right verdict such as "orders threads running on the CPU" pages a team and tells it nothing. Worse, two field reports were misread for want of a stack: a spin lock
looked like computing, and a descriptor table that grew looked like an idle `accept`. The budget was 1% of the application's CPU and 10% of the bytes, and a wrong function
is worse than none.

## Unwinding

| Option | Why not, or what it gave |
|---|---|
| Frame pointers in the kernel (`bpf_get_stack`) | Debian's C library and most C++ and Rust builds have none. In Go they skip the caller of a leaf with no frame, so time in `memmove` would name the wrong function |
| Unwind tables in BPF maps | No copy of the stack, but tables for every binary in kernel memory, and a loader as large as the rest of the collector. Not built |
| Copy 8 KiB and call libdw's `dwfl_getthread_frames` | The lock labels did this. It decodes each frame's rule again every time and holds one session for each process, so a forking server pays for its tables once a child |
| Copy 8 KiB; libdw decodes an instruction's rule once, and a ten-line loop applies the cached rules | Chosen. Tables are shared by all processes that run a file. The lock labels now use it too |

Only the first row's two faults were seen. The third was rejected by reading, and not timed.

Measured with four threads of C++ that use maps, regular expressions and sorts, so that stacks are deep and varied. Two runs of 14 s each, alternating, on a machine at load 50:

| | Released | With stacks |
|---|--:|--:|
| The collector's CPU, of the application's | 0.30%, 0.24% | 0.44%, 0.49% |
| Its anonymous memory | 7.4 MB | 9.8 MB |
| Bytes of a 20 s recording, with its samples | 175 and 73 kB, 0 | 246 and 211 kB, 6,672 and 6,966 |

That is about 0.2% of the application's CPU in the collector's process, and at most 20 bytes a sample: 2 kB/s for each busy core. A host that makes 300,000 events a second
sends 530 kB/s, so eight busy cores add 3%. A host that computes and makes almost no calls sends so little that stacks double it. The timer's interrupt and the copy were not timed apart.

## Getting a sample into the stream in time

Reading a large binary takes longer than the rings last, so the first plan was to name samples on another thread and send them late. That fails: a kept-alive
connection closes its hop at the next request, often within a millisecond, and the slicer must not wait. Sending a ticket at once and its name later costs a definition for each sample.
So the thread that drains the rings unwinds at once if it has the tables, and otherwise hands the stack to a thread that reads them for the samples that follow.

A sleeper's own memory cannot be read from `sched_switch`, where another task is current. Its kernel stack can, and only just before it runs again do we know that the sleep was long.
So a sleep's sample has two halves: the kernel's at the switch, and the program's at the exit of the call. The kernel's functions are named by `bpf_snprintf("%ps")`, once for each address. `/proc/kallsyms` would have needed `CAP_SYSLOG` and 114,000 names.

One allowance for all sleeps would be used up by idle pools, so each kind has its own.

## Which time a sample explains

Giving a hop all of its threads' samples is cheap, and wrong for the cases that matter: an event loop's samples are mostly other requests', and a holder's mostly outside its hold.
So samples are matched to each stretch as the path is walked. A 64-bit mask of the threads that have one keeps that to one test for most stretches.

Skipping fast hops looked like a free saving. It would leave the baseline without stacks, and the function that was always dear would then seem to have risen.

## Reasons

- Spinning is told by the two bytes of `pause` before the sampled instruction, not by a name, so it works in stripped code and in any library.
- We expected `task->in_memstall` to mark reclaim and refaults. It is set only while pressure accounting is on, which this kernel's default has off. Reclaim is read from the kernel's stack.
- No tracepoint says that a page being read was evicted before: its shadow entry is gone by the time of `mm_filemap_add_to_page_cache`. We use the machine's counters, and only for a thread that is waiting for a page.
  A neighbour that streams cold files can therefore hide the reason, and one that thrashes can lend it.

## Names

Debian's `redis-server` is a link to `redis-check-rdb`. Taking the thread's name or `argv[0]` would have renamed every script's tier, and programs rewrite both.
The name is taken only if a link of that name stands beside the program and points to it.

## Inlined, deep and interpreted code

Three of nine CPU incidents in the first tries had no function, or the wrong one. Each had another cause.

**Inlining.** Go copies small functions into their callers, and the table that stripping keeps says where. Reading it cost 30 lines. For C, C++ and Rust it takes DWARF, and we weighed three ways:

| Way | Why not, or what it gave |
|---|---|
| `dwarf_getscopes` for each new instruction | It walks a whole unit, on the thread that drains the rings. Not built |
| libdw over a mapping, unit by unit | No size limit, but the traced program could rewrite the file under a parser that has already checked it. Not built |
| Read it whole, once, on the thread that loads tables; keep 24 bytes a span | Chosen, with a limit of 24 MB and one second |

Inlined functions of the standard library are dropped. They would push the application's own frames out of the label's 16.
We first told them by the file that declares them. Our own 233,000 fuzzed runs found nothing, and another reader's found in 40 s that libdw 0.188 reads past a section of texts that does not end.
Line tables are no longer read at all, and such a section is refused.

**Depth.** A regular expression that backtracks fills the 8 KiB with one recursion. A larger copy only moves the limit, since the depth follows the input. Joining overlapping samples, as Android's profiler
does, needs luck at 97 a second. What matters is at the other end, so we copy the outermost 24 KiB too and pick the walk up at the first return address of the same recursion.
Only processes that have just given such a stack pay for that. A second limit hid behind the first: 64 frames ran out before 8 KiB did, so a recursion now adds no frames.

**Interpreters.** We had guessed that Node.js's missing function was depth too. It was a function called once a second, which V8 never compiles, so its frame is the interpreter's. Worse, the
next compiled function outward would have been named. An interpreter's frame now counts as the application's, with no name. Testing that showed one more fault: maps were read again only
if the *innermost* instruction was unknown, so newly compiled code that called a library had no name for up to a minute.
