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
a second table for collisions. Task storage stayed, for then.

## The first figures

Just after d1d913c an event cost 560 ns on nginx with memcached, 731 on nginx alone and 639 on the
payments application, which was 0.47, 0.61 and 0.42 of perf's cost. The first is from a second, quieter run; the first, at a load average of 20 to 44, gave 472 ns (284 to 1,123), 0.46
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

## Second pass: cold cache lines

A profile by instruction, of only the samples under our own programs, showed that a real server's
events are dear for another reason than a loop of `getppid`: nearly every sample lay just after a load.
The server's work between two calls pushes our lines out of the cache, and each helper call ends in
returns that this processor's mitigations make it mispredict. So the aim became fewer lines and fewer
calls, not fewer instructions. The load average was 30 to 130 throughout, with ten or more other
collectors attached, so figures are nanoseconds per event from profiles of saturated nginx with
memcached, old and new in turn.

| Change | Result |
|---|---|
| A thread's state in an array by its task's address, with task storage only for collisions (aa33915) | The helper's 5 to 15 ns are gone, for untraced threads too. |
| The descriptor table read by a typed load, not a helper; the common read and write inlined (aa33915) | About 15 ns. |
| A TCP socket known by its inode's number, not by four of TCP's counters (aa33915) | With the two above, from 9 to 10% of the servers' own CPU to about 7%. But the inode's line is one that the kernel never reads, and it alone took 21 ns. |
| The socket's addresses and ports as its tag (not committed) | As fast as the next, but a connection with the same ports at the same address would have been taken for the old one. |
| The copy of that number that newer kernels keep in the socket (51acbd7) | 6.2 to 6.7%. The shortcut goes by the socket's address, so it is fetched together with the tag. |
| A bitmap of traced sockets, so that others' packets cost no search (aa33915) | Its own cold line took 13 ns. A word in the shortcut does the same for nothing (51acbd7). |
| The scheduler's clock for the vote among neighbours (aa33915) | One clock read less at each switch of an untraced task. Not measured: a timer cannot sample there. |
| Runs of events copied into the batch at once; the rings read every 20 ms, not 10 (51acbd7) | The batcher from 9 ns to 4; half of the polls' system calls. |
| A shortcut for regular files (f4258e2) | A loop of `pread`: from 141 to 76 ns an event above an untraced thread. |
| Symbols searched without a sort (f4258e2) | No gain that showed: reading the names and decoding the table took longer than the sort. |
| Only the symbol table read, and each name when it is wanted (b4398fc) | The payments application: the labeller's CPU from 58 to 45 ms, in single runs, and memory from 64 to 56 MB. |

In all, our programs went from about 200 to 120 ns on that workload, 135 to 86 on nginx alone, and 252
to 210 on the payments application, where what remains are misses on the way from a descriptor to its
socket. `make overhead`, with the old build in the same rounds, gave 91 to 75, 94 to 75 and 224 to 157 ns
for the collector's process, a new batch encoder included. Its totals were useless at a load average
of 45 to 100: one came out below zero. Taking these gains from the first figures leaves 450 to 650 ns, so
we expect that the aim is still missed.

### What is left, and what was not built

A profile cannot tell a miss that we add from one that we only take in the kernel's place. So a
throwaway build changed its behaviour with bit 22 of the clock, every 4 ms, and we compared the mean
time between a thread's events in neighbouring phases, from the recording itself. Each figure has a
standard error of about 5 ns; an unchanged build gave -14 and +6.

| In every other phase | Change, ns per event |
|---|--:|
| Each event also writes to a second ring of the same size | -5 and -5 |
| Each event reads the clock twice | +19 |
| Reads and writes do not look at their descriptor at all | -38 |

We had expected the ring's cold lines to cost some tens of nanoseconds, paid unseen at the kernel's next
locked instruction. They cost nothing that shows. So one record for a whole call, smaller records and
staging before publishing cannot gain in the kernel, and were not built; they would save a part of the
18 ns that merging and copying take, and make progress harder to keep true. Identifying sockets costs
about two thirds of what the profile says, and cannot cost less than nothing.

The rest is the kernel's: its slower path and its dispatch, for the load generator's calls as much as
for the traced ones. The second program on `sk_data_ready` is about 20 ns of that by the profile. It
could be attached only after a first miss, but that would lose events to gain a figure.

### A last run

A second `make overhead`, at a load average of 8 to 53 and with up to 22 other collectors coming and
going, could not tell the builds apart but for the collector's process (71, 88 and 189 ns against 93,
97 and 255):

| New, then old | nginx and memcached | nginx alone | Payments |
|---|--:|--:|--:|
| CPU per event, ns | 627 (-105 to 1,403); 570 (343 to 1,136) | 986 (606 to 1,974); 1,010 (171 to 1,310) | 491 (-139 to 968); 492 (-145 to 813) |
| Throughput | -15%; -11% | -12%; -11% | |
| p99 | | | +509% (13 to 1,146); +129% (22 to 207) |

The payments rounds ran with more runnable threads than cores, and an untraced neighbour got +46%. In
the run before, both builds had lowered p99. So the gain in the whole is not shown, nor is it ruled out
that p99 has become worse; both need an idle machine.

### On an idle machine

We then ran the builds from before the second pass (3399cea) and after it (a3fe8d0) on an idle 32-vCPU
VM, alternating within the same nine rounds. Medians, with 90% intervals:

| New, then old | nginx and memcached | nginx alone | Payments |
|---|--:|--:|--:|
| CPU per event, ns | 580 (520 to 601); 673 (547 to 699) | 646 (339 to 800); 896 (741 to 1,042) | 603 (479 to 702); 900 (491 to 1,069) |
| Of that in the collector's process | 91 (86 to 93); 103 (101 to 106) | 88 (84 to 91); 94 (93 to 101) | 162 (150 to 165); 198 (194 to 204) |
| Throughput | -12.9%; -15.2% | -11.9%; -15.6% | |
| p50 | | | +7.6% (5.3 to 8.6); +11.8% (5.0 to 13.5) |
| p99 | | | +16.9% (13.7 to 20.9); +18.1% (11.7 to 23.3) |

The median cost fell by 14%, 28% and 33%, but each pair of intervals overlaps, so only the gain in the
collector's process is clear of the noise. The new figures lie in the 450 to 650 ns that we expected.
There is no sign that p99 became worse, but with either build its rise is three times the 5.8% that
the shared machine had shown. `perf record` cost more here too (1,769, 2,114 and 2,543 ns against
1,234, 1,038 and 1,507), which is the main reason that the ratio to it fell to 0.31, 0.25 and 0.22.

### Giving way

Up to half of the slowest hundredth of requests had waited behind the collector while it encoded a batch. It now asks for a long
time slice, so that a waking thread goes first (f9a9e9f, 706ee38). We expected most of the rise in p99 to go. It did not. On an idle 32-vCPU VM,
three alternating runs of seven rounds each, on payments:

| | 0eff2d6 | baca475 |
|---|---|---|
| p99 | +16.8, +13.6, +13.9% | +13.7, +16.2, +12.0% |
| CPU per event, ns | 510, 602, 690 | 725, 833, 478 |
| p99 under `perf record` | +25.9, +24.8, +24.4% | +23.2, +30.9, +23.8% |

Neither difference is clear of the noise. The median rises by 6 to 11% too, so the cost is in every request, where no scheduling can take it out:
about 90 events of 450 ns or so in the kernel are 40 µs of 780. The long slice stays, since it costs one call and a crowded CPU is the case that it is for, but it has no measured gain.

## The first release, in whole runs

`make overhead OVERHEAD="--rounds 9"` runs each workload untraced, traced and under `perf record` in
shuffled rounds; `--beside perf,neighbour,PATH` adds another build to them. CPU per event is the
tracer's own, plus all that the workload and its load generator use beyond their untraced cost. These
are medians with 90% intervals, from an idle 32-vCPU AMD EPYC VM (913cc6b). No event was lost.

| | nginx and memcached, saturated | nginx with a constant reply, saturated | Payments at a fixed rate |
|---|--:|--:|--:|
| Events a second | 1,390,000 | 434,000 | 304,000 |
| Bytes per event | 1.4 | 1.0 | 1.7 |
| CPU per event, ns | 286 (272 to 352) | 509 (5 to 723) | 807 (486 to 1,203) |
| Of that in the collector's process | 78 | 100 | 173 |
| CPU per event of `perf record`, ns | 1,542 (1,355 to 1,695) | 2,188 (1,011 to 2,657) | 2,479 (2,304 to 2,735) |
| Ours over perf's, by round | 0.18 (0.17 to 0.21) | 0.19 (0.12 to 0.44) | 0.35 (0.29 to 0.44) |
| Throughput, traced | -5% (-11 to -1) | -2% (-8 to +6) | |
| Throughput under `perf record` | -35% (-40 to -32) | -38% (-39 to -18) | |
| Throughput as an untraced neighbour | -8% (-12 to -5) | -6% (-17 to +1) | |
| p99, traced | | | +14% (+1 to +38) |
| p99 under `perf record` | | | +18% (+8 to +31) |
| p99 as an untraced neighbour | | | +7% (+1 to +20) |
| Memory without rings, MB | 61 | 56 | 58 |

| Target | Result |
|---|---|
| 250 ns of CPU per event | **Missed** on all three |
| A quarter of perf's cost | Met on nginx, **missed** on payments |
| 64 MB plus the rings | Met |
| 2% on p99 | **Missed** |
| 15% of saturated nginx's throughput | Met |

Such VMs differ by more than the intervals show: on another, nearly the same collector cost nginx 580 to 650 ns an event, 0.25 to 0.31 of
perf's, and 12 to 13% of its throughput.
The payments column includes reading three large binaries' symbols once in each two-second round.

## Version 0.2.0 on a quiet machine

On the crowded machine, saturated nginx seemed to pay 12% more CPU by default and 7.5% with `--kernel-only`, against 8.8% for 0.1.0. We hoped that was noise. On an idle 8-core VM (fce34c8) the figures are
23.6%, 14.9% and 14.3%. So the crowd had hidden half of the cost. Dropping the entry hook shows only for an untraced neighbour, whose loss is 0.74 of the old one. For a traced server, what
this version adds besides framing (the hook on `tcp_probe`, the samples' timer, the bookkeeping of sleeps) seems to use up that gain; those were not timed apart. Reading HTTP/1 then adds nine points.
