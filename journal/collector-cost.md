# What an event costs

## The problem

The aim is 250 ns of CPU per event, kernel side included, and a quarter of what `perf record` takes.
The first collector (3251b4e) took 879 ns on saturated nginx with memcached, and 0.62 of perf's.

The machine is a shared 32-vCPU EPYC VM whose speed moved by a factor of three during this work, so
differences between runs of `make overhead` were mostly noise. For tuning we used `perf record` on
the traced servers, and took the tracer's samples as a share of the servers' own CPU, which is far
steadier.

## Where it went

In the first version, in nanoseconds per event, at a time when the servers used 4,200:

| Kernel side | 507 | The collector's process | 199 |
|---|--:|---|--:|
| The kernel's dispatch to a tracepoint | 125 | Encoding and zstd | 75 |
| From a descriptor to its id, with the hash table | 125 | Looking up definitions | 40 |
| The bodies of the entry and exit programs | 85 | Merging with a heap | 24 |
| Reading the clock | 60 | Reading the rings | 20 |
| BPF ring buffers | 46 | | |

So over a third of the kernel side is spent before our code runs or in the clock.

## What was tried

| Change | Result |
|---|---|
| Plain arrays as rings, in place of BPF ring buffers; and a lock-free cache that finds a TCP socket by its own sequence numbers and a futex by its address (180d22b) | Kernel side from 12.1% to 9.2% of the servers' CPU on nginx. No change on the payments application (3.9% and 4.1%). |
| A counting sort in place of the heap, and a direct-mapped set of the ids already defined (180d22b) | The collector's process from 4.7% to 3.9%. |
| Sorting each binary's symbols once (180d22b) | libdw reads the whole table for each address, which was 30% of the collector's CPU in its first seconds on the payments application. It left the top of the profile. |
| A plain increment in place of the locked one that takes a slot, as an unsafe upper bound for a ring per program | 297 and 324 ns against 292 and 326. Nothing, so it was not built. |
| Symbols of one process at a time, not four | Memory on the payments application from 80 MB to 63. |

## Wrong guesses

We expected the cache to remove most of the cost of finding a socket. On the payments application
the hash table's 925 samples fell to 127, and the function that calls it rose from 766 to 1,518.
Our reading is that the time was cache misses on a socket that another CPU had just written, which
whoever touches it first must pay. The kernel would have paid part of that a moment later, so the
profile may overstate our cost; we did not measure by how much.

We expected the locked instruction to wait for the stores of the system call before it. It does not
show.

## The floor

A profile of nginx, spoilt by other collectors, put the kernel's dispatch first and showed the lookup
of a thread's task storage. So we tried a plain array by tid in its place, with no care for
collisions, as an upper bound; and entry and exit programs that only read the clock, as a floor.
Neither was committed. A loop of `getppid`, in 15 shuffled rounds at a load average of 36 to 56:

| | Untraced | Only the clock | An array by tid | Task storage |
|---|--:|--:|--:|--:|
| Median ns for a call, which is two events | 222 | 477 | 507 | 538 |

Of the 158 ns that such an event costs the thread, 128 are there before we record anything. The array
would save about 15, within the spread of the rounds and 3% of an event's whole cost, and would need
a second table for collisions. Task storage stays.

## Where it stands

[The manual](../docs/collector.md#cost) has the figures, measured just after d1d913c. Its first column is
from a second, quieter run; the first, at a load average of 20 to 44, gave 472 ns (284 to 1,123), 0.46
of perf's cost and 15% of the throughput.

We expected a quieter machine to lower the figures, and it raised them: at a load average of 30 to 45
they had been 487, 720 and 380 ns, and 0.34, 0.69 and 0.17 of perf's. Other collectors keep the
tracepoints switched on in the untraced rounds, which hides part of the cost. The vote among
neighbours came in between too; it reads the clock at switches of untraced tasks, and its cost was not
measured alone.

In the calmest profiles the kernel side was about 300 ns and the collector's process 90. Dispatch and
the clock are about 125 of that, so 250 ns is not within reach of tuning on this
machine. What is left is to make fewer trips: one record for a call that did not block would halve
the slots and the encoding, though not the dispatch or the clock.
