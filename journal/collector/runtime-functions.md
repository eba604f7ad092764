# Functions in Java, Python and Node.js

**The problem.** On a payments estate `why` found the right host, and then said `task_step_impl` for Python, `Builtins_AsyncFunctionAwaitResolveClosure` for Node.js, and nothing for Java.
Perf maps gave names, but took a restart of every service, and `jcmd` by hand. The same three incidents now give `velocity_rules`, `convertCurrencies` and `shop.Checkout.applyPromotions`, and a monitor's holder is in `shop.Checkout.flushAudit`.

## Where a stack is walked

| Runtime | Its frames are | Walked by |
|---|---|---|
| HotSpot | On the machine's stack, with their sizes in the code cache | User space, from the copy that native code already has |
| V8 | The same, with frame pointers, and a closure below each | User space |
| CPython | In chunks that are reused within microseconds | BPF, which notes each code object and 16 bits of a hash of its names' addresses |

OpenTelemetry's profiler walks all three in BPF. We kept two out of it, since 6.1's verifier is the scarcer thing. V8's collector may move a closure in the 10 ms before it is read, so a closure counts only if its context is the frame's.
Of 540 samples of an Express server that made much garbage, one had unread frames, and it was taken inside a scavenge.

## Reading the memory

| Option | Why not |
|---|---|
| `/proc/PID/mem` | It is mode 0600, and the chart has no `CAP_DAC_READ_SEARCH` |
| **`process_vm_readv`** | Chosen. The unit had filtered it out, though that file gave it the same |

Either may wait for swap, or for a lock that a throttled process holds, and the thread that drains the rings must not.

| Option | Why not |
|---|---|
| Answer from caches and drop the misses, as for files | Code is freed and objects move, so a cached name needs a read to confirm it |
| Send the sample later | Its hop has been written by then |
| Hold all events back until it is named | It delays the framers' orders to the kernel |
| **Another thread, awaited for 20 ms at most, once for each poll** | Chosen; the others were not built |

With 60 to 80 tasks ready on 32 cores, a Netty server had 442 samples with stacks where its CPU time called for 463, and Express 540 of 606.

## Inlined methods in Java

The compiler notes which methods run only at calls and safepoints: its marks. Six small hot functions, each inlined between two others, ran for 2 s each on JDK 17 and 25. Each cell has the shares of 1,200 to 1,900 samples that named the hot function, its caller, or another function.

| An instruction with no mark gets | G1 | Serial |
|---|--:|--:|
| The next mark's methods, as profilers do | 99, 1, 0.5% | 52, 9, **39%** |
| Those common to the marks on both sides | 38, 61, 0.2% | 21, 79, 0% |
| Those of a neighbouring safepoint, if the code loops through it | 72, 28, 0% | 20, 80, 0.1% |
| **Those common to the marks before and after it in its loop, where a branch to a trap is a mark** | 81, 19, 0% | 67, 33, 0.1% |

The first looks best until the JVM picks Serial, as it does in a small container: counted loops then have no safepoint, and the function that follows gets the blame. Traps mend most of that, since each check of a range or type branches to one with an exact scope.
What is left are loops of pure arithmetic, of which the JVM keeps no trace. Only a method with three such samples in 10 s is decoded, and 14,000 instructions at most.

V8's inlined functions are not recovered. That needs its deoptimisation data, whose layout is not exported.

## Whose function it is

One jar often holds an application and its libraries, so Java has a list of packages. In a process with a runtime no native frame is the application's: that was how `task_step_impl` came to be named.

A name is masked if its code has no source file. The first rule turned jBCrypt into `org.*.*.*.key`, because that jar's classes have no source's name. Such a class now counts as a file's if its loader has others that do.

## Cost

[The manual](../../docs/performance.md#the-cost-of-tracing) has the figures. A build without readers took 0.2 to 0.3% in the kernel for all three, so only Python adds to what the application itself pays. Two runs of one build differed up to threefold on that busy machine.

## What went wrong

- In the guests no stack had a name for ten minutes. Reading the first binaries used up the background thread's share, and it never earned that back. A deploy that starts many programs could do the same on a real host, so a process with 200 unnamed samples is now served out of turn.
- Checking each of 60 JavaScript frames took three reads, and 8.9% of the program's CPU time on a busy machine. Callers of the named function are now trusted for a second, which left 1.3 to 3.0%.
- An arrow function was named for its file, and most of Express's handlers are such. They now have their line.
- conda-forge's Python was already 3.15, and rightly got no names until it had its row.

Tried: JDK 17 and 20 to 25, with G1, Serial, Parallel, Shenandoah, both ZGCs, wide pointers and compact headers; CPython 3.11 to 3.15; Node.js 18, 20, 22, 24 and 26. Not tried: JDK 18 and 19, Graal's compiler, and musl.
