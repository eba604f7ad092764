# Naming Java's functions cost more than all else had saved

**The problem.** `lab.bench` gave the collector 0.57 to 0.92 of 0.3.0's CPU in five cases, and 1.36 for Java and PostgreSQL. Its runs of 8 s are a JVM's first, when nearly every sample meets new code.
The thread that names frames took 31% of that host's collector, and 14% later on. It made a system call for each field that it read, and for each instruction of a loop.

All figures are from `python3 -m lab.overhead.process`, with the builds side by side, on a 32-vCPU Xeon VM at a load of 60 to 150. Other collectors made system calls several times dearer there, which flatters these changes.

| Change | By itself, in the first 8 s, in one run |
|---|---|
| While a poll's samples are named, each block of 512 bytes is read once | Java's host: from 940 to 818 ns an event |
| Blocks of 2 KiB; a class's and a native function's name read once; no test for a spin in callers | Together, from 927 to 869 |
| OpenSSL's probes planned once for each file, and maps reread only if the libraries' size changed | PostgreSQL's host: from 760 to 744, within the noise |
| Two passes over the events fewer, and frames moved in place of copied | 744 to 718, and nothing for Java. Within the noise |
| Polls of 6,000, 20,000 or 65,000 events in place of 16,384 | 2 to 5% worse. Not kept |

## What went wrong

Blocks were first kept while a reader was opened too. An emulated guest then lost its JVM's names for good, since a class that every JVM has was missing from its list.
Our reading is that a fresh pointer led into a block from before that class was linked. Blocks now serve only samples, which are older than any of them, tables that never change, and one search that is repeated if it fails. That test then passed on both kernels.

## The aim of half is missed

CPU against 0.3.0's, in three runs at half the usual rate, with a new compiler's profile:

| | Before | After |
|---|---|---|
| Java and PostgreSQL, the first 8 s | 1.04, 1.20, 1.16 | **1.00, 1.14, 1.03** |
| The same, from the eighth second on | 0.97, 1.00, 1.04 | 0.80, 0.86, 0.84 |
| gRPC | 0.77, 0.70, 0.76 | 0.76, 0.68, 0.75 |
| nginx and payments | 0.69, 0.69, 0.66 | 0.68, 0.68, 0.65 |
| Python with 100 calls | 0.56, 0.55, 0.60 | 0.55, 0.55, 0.57 |
| nginx, Node.js and Redis | 0.53, 0.62, 0.53 | 0.50, 0.58, 0.54 |

Java's host alone now costs what it did in 0.3.0, which named no Java function. In its first 8 s, before the second change, 2,600 walks took 206 ms: 43 for methods' names, 39 for finding and checking code, 36 for loops and 38 for native frames.

The rest is as flat as [before](sleeping-collector.md), and its estimated roofline is 0.57. On Java's host the encoder has 20%, zstd about 7%, the framers' own loop and the sort 6% each, and checking calls, batching and reading rings 3 to 4% each.
The dearest line of source has 2.5%, and waits for memory.

Not built: a reader forgets all every 10 s, since addresses can be reused. Keeping compiled code and checking it again would save an estimated 4% of that host.
