# Memory that no budget counts

## The problem

In the first overload run, stitchers with `--memory 512M` stood at 710 to 780 MB, while their own accounts
never passed 75 MB. System time was 30 to 40% of their CPU.

## What was tried

Three stitchers took a replay at full speed of 18 lean hosts for 20 s, and of 60 fleet hosts. The figures
are the highest node's peak in MB, and M events per CPU-second, from single runs on a busy 32-vCPU VM; speeds
within 15% of each other mean nothing.

| Threads | Allocator | Lean | Fleet |
|---|---|---|---|
| One for each core, woken in turn (Asio's pool) | glibc | 657, 3.1 | 431, 9.6 |
| | jemalloc | 1,106, 3.6 | 586, 10.6 |
| | tcmalloc | 356, 3.6 | 317, 10.3 |
| | glibc with two arenas and high thresholds | 380, 3.5 | 321, 10.0 |
| One for each 128 MiB, the last used first | glibc | 343, 4.0 | 224, 11.5 |
| | jemalloc with one arena | 262, 3.8 | 195, 11.3 |
| | the same with huge pages | 267, 4.2 | 196, 12.0 |
| | tcmalloc | 262, 4.2 | 198, 12.1 |
| | glibc with two arenas and high thresholds | 285, 4.7 | 190, 11.5 |

We had guessed that the allocator was the cause. It was half of it: the rest was 32 compute threads, each with
its own decoding and compression buffers. Once threads were few, every tuned allocator was as good as another,
so three `mallopt` calls won over a new dependency (4d564de). The other allocators were only preloaded.
tcmalloc [replaced them later](#tcmalloc).

## Creep over an hour

On 31 stitchers, resident memory had gone from 84 to 155 MB in six minutes, during which one stitcher was lost. In a soak of three
stitchers and 30 hosts it rose from 113 MB after two minutes to 154 after 35, and was still rising. We looked for a leak:

| Looked at | Found |
|---|---|
| `heaptrack` over three hours of stream time, replayed | 17 MB in use at the end. 10 MB of it was one site of growing vectors, which we took for the cache of result indexes. That had a limit by count, of up to 15 MB; it is now 2.5 MB |
| 60,000 short streams | The heap levels off at 12.5 MB |
| `malloc_stats` in the soak | 100 MB in use, and 162 MB held in five arenas |
| `heaptrack` at the soak's load | About half of the heap is the compute threads' own buffers, which grow to the largest batch that each has met |
| One of four stitchers killed | The others go from 47 to 64 MB, with a third more hosts each, and stay there |

So nothing leaked. Each arena grew to a peak of its own whenever a large step happened to run on one of its threads, and gave nothing back.
`malloc_trim` every 20 s (b45e2d3) returns a burst's memory, but hardly slowed the creep, since the freed pages were soon touched again.
One arena (4058d3c) did, in two soaks side by side:

| Arenas | Resident MB after 1 and 7 minutes | CPU seconds | Lean replay: MB, and M events per CPU-second |
|--:|---|--:|---|
| 5 | 62, 81 | 126.1 | 144 to 189; 10.9 to 11.3 |
| 1 | 44, 53 | 126.6 | 122 to 147; 10.9 to 11.2 |

At 4058d3c the three stitchers stood at 58, 52 and 51 MB after 10 minutes, and at 64, 55 and 55 after 27. That is 0.2 to 0.35 MB a minute, against
1.2 at first, and not yet flat. Two more threads had started meanwhile, and each compute thread brings its buffers. By `heaptrack`, no site
of allocation had over 0.6 MB more after 14 minutes than after 3.

The stitchers of the separate machines had two threads, and so one arena already. Their rise was not reproduced; the lost stitcher and the lack of trimming are our guess.

## The page cache

With those changes, the largest kernel cost was clearing new page-cache pages for the log: 11% of a stitcher
in one profile, on a VM whose memory had never been touched. Appending 300 MB with a sync after each write, on
memory that had been, cost in ns a byte:

| Write size | Plain | Dropping pages after each sync | Dropping whole 2 MiB steps | `O_DIRECT`, with a copy |
|---|--:|--:|--:|--:|
| 200 KB | 0.86 to 0.90 | 1.17 to 1.31 | 1.00 | 0.77 to 0.85 |
| 1 MB | 0.37 | 0.73 to 0.77 | 0.58 to 0.59 | 0.31 to 0.57 |

Dropping after each sync also showed no gain beyond the noise in the cluster, and it would make a failover, or a
slicer that is behind, read from the disk. `O_DIRECT` gains too little to pay for padding every group. So pages
are dropped only when a segment is retired and nothing will read it (ff97c4f). That step was not measured apart.

## Direct writes after all

Once slicing had become twice as fast, those first touches weighed more, and the table above had left out freeing the pages.
Appending 60 MB, with a sync after each write and the file's removal, three runs, in ns a byte:

| Write size | Plain | Direct, with both ends through the cache | Direct and padded | The same into a recycled file |
|---|--:|--:|--:|--:|
| 200 KB | 1.16 to 1.33 | 1.33 to 1.36 | 0.90 to 1.07 | 0.80 to 0.86 |
| 1 MB | 0.43 to 0.58 | 0.43 to 0.58 | 0.32 to 0.53 | 0.30 to 0.51 |

That is on memory that was touched before. In a replay on memory that was not, padding the batch log took the disk threads
from 8.3 to 4.0 ns an event (8439601). Stored graphs then still spent 5% of all CPU in clearing pages. They take the second way, which
needs no change of format, and that item left the profile (dbb2c61). The price is that a failover and `show` read from the disk.
Recycling would gain about 0.5 ns an event and would need a way to tell a segment's end, so it was not built.

Allocators were preloaded again, side by side under live load: jemalloc, tcmalloc, and huge pages with glibc and jemalloc were all
within the noise of plain glibc. With many small messages, turning glibc's fast bins off, with a larger thread cache, took 3 and
14% off the loop in two runs, as much as tcmalloc did. The fast bins were then turned off.

## Loads that passed the limit

`python3 -m lab.faults.memory` has the cases. Peaks in MB with `--memory 512M`, single runs on a busy machine:

| Case | Before | With limits on slicers and waiting hops | And with growth packed, and early trims |
|---|--:|--:|--:|
| `threads` | 1,092 | 711 | 556 |
| `slow` | 914 | 571 | 442 |
| `very-slow` | 1,159 | 708 | 561 |

- A slicer of 20,000 threads takes 60 to 90 MB and counted itself as 51 to 60. A packed one counted nothing while it worked, on any of four threads,
  and a new or restored one nothing until its first job had ended.
- After that was mended, 200 to 300 MB were in use and 500 to 600 resident. The rest was free, between the pieces of slicers that come and go.
- Hops that wait for an open caller cannot be slowed, since only more input releases them. Spilling them would need an index on disk for a rare case. A smaller
  limit for each shard would cut long requests on one connection while memory is plentiful. So a partition shares one limit among its shards,
  at the price of results that depend on the cluster's size once it applies. The middle column had half of the present limit, and shed in `threads` too, which was needless.

A hundred slow readers took 2,462 MB with a full list and 4,024 with the slowest 10,000; now 183 and 240. Refusing answers while others lay unread
still left 1,363. We had not seen that a job of `co_spawn` hands back its result through its pool's queue, behind every later question, so all the finished answers waited there.

A thousand hosts, a backlog and recovery stayed within the limit as they were. The least `--memory` stays at 64M: an idle stitcher takes 18 MB, and
three fleet hosts at full speed 37. A load far over the sizing rule passes it: 12 lean hosts at full speed took one stitcher with 128M to 185 MB.

## tcmalloc

With two glibc arenas, threads contended at 1,000 hosts, and with more, each arena kept a peak of its own. So the program
links gperftools' `tcmalloc_minimal`, with 8 MB for all threads' caches (b95a8c9).

The limits above had been tuned on glibc, and did not hold on it. tcmalloc keeps even the largest blocks that are freed, and
between two checks, 100 ms apart, a stitcher that packs slicers took up to 150 MB more. Peaks in MB with `--memory 512M`, and CPU
seconds, from two to five runs each on a shared 32-vCPU VM:

| Free pages go back | `threads` | `slow` | `very-slow` |
|---|---|---|---|
| At checks 100 ms apart | 608 to 812; 28 to 31 | 592 to 669; 46 to 54 | 674, in one run |
| The same, with tcmalloc's own release rate at 10 | 587 to 630; 29 to 31 | 612 to 646; 51 to 52 | |
| At checks 5 ms apart, over half of the limit | 515 to 590; 34 to 37 | 494 to 561; 68 to 70 | 600 to 612; 63 to 76 |
| As they are freed, always | 514 to 559; 43 to 58 | 424 to 425; 73 to 90 | |
| As they are freed, while over half of the limit is in use | 464 to 600; 41 to 47 | 437 to 463; 73 to 97 | 514 to 561; 85 to 97 |

The last was chosen: a stitcher with room pays nothing, and one without is better slow than killed. What still passes the
limit is memory in use.

The hour's soak on tcmalloc failed on a shared machine, with a heap of 33 MB in the second quarter and 38 in the last. We looked for a leak in its samples. The heap
followed the number of threads: in the last quarter it was 29 MB at 60 threads, 35 at 62 and 40 at 64, and one stitcher fell from 35 to 29 MB as another rose.
At 61 threads it went from 30 to 33 MB over the hour, which is about the size of the cache of result indexes. That cache fills in an hour, so we take it for the rest,
without proof. On a machine of its own the soak passed. A run of several hours would settle it.

## A hard cap

In a cgroup of the documented size, 24 hosts of 10,000 threads with 50 calls a request killed a stitcher over and over. Uncapped it peaked at 1,030 MB of 704.
The budgets held until the slicers gave up all their open requests into one window, and the join of that window took 600 MB by itself.

| Way | Verdict |
|---|---|
| More budgets | Every earlier round added some, and the next load found what they missed |
| tcmalloc's own heap limit | Allocations fail, which is a crash by another name |
| Large blocks to a file, in `operator new` | Misses small objects, which are most of a slicer |
| tcmalloc's `SysAllocator`, from a file beyond some size | It sees only growth, so pages that once went to the file would stay there |
| **Wrapping its three calls for pages** | It sees each page come and go. Only pages beyond the cap are mapped from a file, and only while they are in use |

With that the same load peaked at 593 MB, ended with the same counts, and was never killed in the cgroup. A thread unmaps the file's pages when the resident set nears the
limit, so they are page cache, like the logs'. Returning every page as it was freed is gone again. The run took 290 s against 176 s, on a machine that was busier too.
It depends on three symbols of gperftools 2.10; if they change, the link or `Cap` fails.

Once there was a place for what does not fit, the limit on hops that wait for slow callers went from a sixteenth of `--memory` to a quarter. `slow` had shed 15% of
its events and `very-slow` 5%; both now shed none, at peaks of 429 and 422 MB of 512. The limit of 128 MiB stays, since a residue must fit into one message.

## Where the cap was missed

Three stitchers with `--memory 64M` and 3 hosts of 10,000 threads peaked at 75 to 101 MB by `VmHWM`. A thread unmapped the overflow file every 2 ms, and nothing made the threads that touch it wait.
One read fault maps 64 KB in 8.5 µs, even with `MADV_RANDOM`, so 2 ms are worth 15 MB for each thread, if the watcher gets a CPU at all. The program's own pages were also 23 MB, not the 16 that we had allowed.

| Way | Verdict |
|---|---|
| A shorter period, or a higher priority | Still a race, and a priority needs rights |
| `PROT_NONE` and a handler for the faults | Exact, but a system call on such a page fails, and that includes a futex in the heap |
| `userfaultfd`, a counter of page faults, or a cgroup of its own | Exact, but each needs rights that a container may lack. The counter was added later |
| **A timer for each working thread, whose signal makes that thread look** | No rights, and no race with the scheduler: a thread that is not run maps nothing |

The period is the time in which all working threads could map half of the last eighth, at twice the measured rate: 260 µs between them at 64M. Timers run only while the file is in use.
A system call takes no signal, so reads and writes of files are cut to 1 MB. This is a bound by rate, not by count: a kernel that maps over four times as fast would pass it.

The first version held the limit to within 1 MB, but was so slow that the rounds `cap` and `crowd` never settled. The loop spent a quarter of the CPU being woken to look, so it now rests while it sleeps.
Then, for one such host and 50 s of its time, in CPU-seconds, single runs side by side on a very busy machine:

| | CPU | Faults |
|---|--:|--:|
| `--memory 2G` | 3.4 | 29,000 |
| 64M | 30.9 | 1.8 M |
| The program's pages are unmapped each second too, which leaves the file more room | 26.2 | 1.2 M |
| That, and free pages are not returned ten times a second | 21.3 | 1.6 M |
| That first step, and the slicer is never packed | 17.8 | 1.1 M |

We had taken packing for the remedy in any shortage. But a slicer that is larger than the room overflows each time that it is unpacked, so it now stays where it is. All three steps were kept.
A longer run with another seed still peaked at 77 MB, and we guessed wrong three times. Each guess was a real hole, and was closed:

- A thread that ends walks its buffers and its cache of free blocks.
- So can any call of the allocator, on threads that we had thought too light to mark. The linker now wraps `pthread_create` and the calls that sleep, so every thread is watched.
- One fault on a freshly linked program maps 2 MB, so its mapping is split into 64 KB stripes.

The peak stayed at 76 MB. Then we logged how late each signal came. All timers of one virtual CPU were 6 to 12 ms late together, while a thread on it took up to 1,420 faults: the
hypervisor had held the timer's interrupt back. So each thread now also counts its own faults (`perf_event_open`), and gets the signal after 32 of them at 64M. That needs no clock.
Where the kernel refuses the counter, as Docker's default filter does, only the timer is left, and such a stall can pass the limit with pages that the kernel can reclaim.

With the counter, `python3 -m lab.witness --seed 1701 --rounds cap crowd` peaked at 57 and 58 MB, with up to 213 MB in the file. `cap` passed. `crowd` did not settle within the 90 s that it allows,
on a machine with a load average of 50. Both had passed with `--seed 1601 --seconds 50`, on the first version. The file is slow because a slicer walks all its threads after every batch.

## The slow rise, by allocation site

One stitcher took six light hosts and the soak's questions for 25 minutes, linked with gperftools' heap profiler, with a profile every two minutes.

| Site | After 2 minutes | After 22 |
|---|--:|--:|
| `BlockStore::IndexOf` | 65 KB | 564 KB, in a straight line |
| Slicers and their threads' buffers | 4 to 9 MB, with no trend | The same |

The other sites that were higher late than early held messages and answers that were under way. So the earlier guess was right: the steady rise is the cache of result indexes, at 25 KB a minute for each
partition held, until its limit of 2.5 MB. The swings of several MB that failed the soak are compute threads coming and going with their buffers. Open files also rise, two for each
stored file, until the disk is full.

## Why the file stays, and slicers that take turns

With a linker in place of partitions we meant to delete the file. Then we measured what the loads that overflow are made of.

| Load | Its largest part that cannot be divided | Heap at its `--memory` | Peak with no cap |
|---|---|--:|--:|
| The rounds `cap` and `rush` | One slicer of 10,000 threads: 60 to 80 MB | 26 MB | 167 to 198 MB |
| The round `crowd` | 180,000 hops that wait, at one linker | 26 MB | 381 MB |
| `overflow_on_a_tmpfs` | 240,000 such hops | 26 MB | 601 MB |

Back-pressure cannot help there, since only more input releases a waiting hop, and a slicer's result must not depend on `--memory`.

| Way | Verdict |
|---|---|
| Delete it, and pass the limit | In a container the same input then kills the stitcher at every start |
| Delete it, and shed by memory | Loses requests, and results would depend on the machine |
| Delete it, and raise the least `--memory` to 512M | Breaks small clusters that work today |
| Leave its pages mapped, and let the kernel reclaim them | It would end the thrashing: `cap` took 20 CPU-seconds a node for 11 s of data, against 4 for 60 s with room, mostly in faults, unmapping and signals. But the resident size is what we promise and what operators watch. Not built |
| **Keep it for those loads, and bound all else** | Chosen |

The rest was not bounded. `threads` had 917 MB of slicers in a share of 128, because of the rule above that a slicer larger than the share stays unpacked: that was meant for one, and all twelve were.
And a packed slicer was unpacked and packed again for every 16 batches at most, with a carry for other releases that nobody would read.

Now a slicer that does not fit asks for a turn, and keeps it until another waits and it has caught up or done 64 batches. So one large slicer alone is never packed, and the cost of packing falls as the backlog grows.
If even the packed ones do not fit, each waits in its checkpoint on disk. The first seconds of `threads`, on a machine with a load average of 60 to 110, in single runs:

| Step | `--memory` | Most allocated | Most in the file |
|---|--:|--:|--:|
| Before | 512M | 1,019 MB, and rising | 756 MB |
| Turns | 512M | 384 | 77 |
| A new slicer starts with short jobs, and batches wait on disk | 608M | 561 | 156 |
| A slicer reserves twice its last growth | 608M | 465 | 97 |
| It counts until it has been packed, not until it is told to be | 608M | Not logged; 347 resident | 0 |

The third row was a surprise: with more memory, more slicers began at once. We blamed their growth, which was a part. The main hole was that one on its way to be packed had given its share back, and the next took it.

That 0 was luck, from a run of 15 s. The next had 660 MB allocated: many small slicers had been given turns, and each grew for its 64 batches. Turns now end at once when they outgrow their room, and
the most was then 410 MB, with 37 in the file. Steps of the join also overlap only while eight times their bytes fit.

So the aim of no overflow at the documented size was missed. These loads still use the file for moments, while one of their windows is joined:

| Load, on one stitcher | `--memory` by the sizing rule | Most in the file | Seen to catch up |
|---|--:|--:|---|
| `threads` | 608M | 37 MB | Not within 70 s, of which it got 59 |
| `slow` | 992M | 92 MB | Not within 200 s; its slicers had ended, and the join went on steadily. With 8G it needs 136 CPU-seconds |
| 8 hosts of 10,000 threads with 20 calls a request | 576M | 232 MB | In 141 s, with 4% of its events past the limit on waiting hops |
| 24 such hosts with 50 calls, in a cgroup of that size | 704M | 447 MB | No. It was never killed |

Turns put streams seconds apart, and the pacer then took a replay's hosts for late and linked every window twice. It now treats turns as it does tight memory.

The file counts against `--disk` at once, but for a third of it at most: it shrinks only as windows are sealed, so it must never stop that.

A later profile of `cap` had 82% of the CPU in the kernel, and three fifths of it on threads that do not slice. We guessed that those did little but take the timer's signal, and made it eight times rarer where faults are counted.
The round still did not settle, and a stitcher reached its 64 MB, so that was taken back. Each read fault maps 16 pages, which fills the 17 MB left for the file that much sooner.

## How the cap is divided, and the peaks under it

| Of `--memory` | For | When it is short |
|---|---|---|
| 1/16 | Batches on their way | Collectors get less credit |
| 1/8 | Sliced records of open windows | Streams far ahead of the seal are held near real time, and then records go to disk |
| 1/4 | Slicers: about 1 MB a host, and 80 MB for one with 20,000 busy threads | Those beyond it take turns |
| 1/8 | Packed slicers while they work | They take turns |
| 3/8 | The [join](../../docs/design/join.md), provisional results and queries | Lists of requests take turns, one for each 512 MB |
| 1/16 | Large HTTP answers that wait for their readers | Further ones get 503 |

Some things cannot be divided, such as one window of the join. So when the heap nears three quarters of the limit, all slicers are
packed, and beyond that its new pages go to a temporary file in the data folder. That is slow. The
stitcher logs it, and `status --json` shows it as `overflow_bytes`. The cap fails if that disk is full or is a tmpfs.

`python3 -m lab.faults.memory` fails if a peak passes the limit. One run each, on a busy 32-vCPU AMD EPYC VM:

| Case | Load | Stitchers, `--memory` | Peak, MB |
|---|---|---|--:|
| `least` | 9 hosts at full speed | 3, 64M | 54 |
| `far-too-small` | 4 hosts of 10,000 threads | 1, 128M | 109 |
| `threads` | 12 hosts of 20,000 threads, each with a lock and two connections | 1, 512M | 413 |
| `slow` | 60 hosts of 2,000 threads; 20 s requests of 5 calls | 1, 512M | 429 |
| `very-slow` | 12 hosts of 5,000 threads; 50 s requests of 50 calls | 1, 512M | 422 |
| `recovery`, `hosts` | 60 such hosts, or 1,000 quiet ones; one stitcher is killed and returns | 3, 512M | 351, 201 |
| `backlog`, `lists`, `slowest` | Small requests at full speed; then 100 slow readers of all, or of the slowest | 3, 512M | 201, 206, 268 |

`python3 -m lab.bench.soak` runs a live fleet and questions for an hour, and fails if memory or open files keep rising. Open files level
off once the disk is full, and a cache of 2.5 MB fills in the first hours.

## Without a counter of faults, no timer bounds it

Where `perf_event_open` is forbidden, the round `cap` peaked at 93 MB of 64. A log of each alarm showed 400 to 800 faults between two, and 3 to 8 ms in place of 0.13.

A small program then touched a mapped file of 200 MB at the fastest rate, with the same alarm, on a VM with a load of over 100. For minutes it never passed its mark by over 10 MB. Then came seconds in which timers were at least 4 ms late, in all such processes at once, and it mapped the whole file.

| Way | Times that it was over 16 MB too high, in 200 s |
|---|--:|
| The thread's own timer | 1,080 |
| Two more threads that look every 400 µs, on other CPUs and with short slices | 1,740 and 1,829, of which about 400 had the whole file |

Huge pages were not the cause: `MADV_NOHUGEPAGE` changed nothing. So the watchers were not built. What is exact is the kernel's own count: the counter, or a cgroup's limit, which the chart sets to `--memory`. Dropping the file's pages from the cache as well would be exact too, but makes each touch a read from the disk, to save memory that the kernel can take back anyway.

## The creep under deaths is not from the deaths

Two clusters of three ran side by side for an hour, with 102 light hosts each. In one, a host died every 45 s. The largest stitcher, in MB:

| After, minutes | 4 | 20 | 36 | 57 |
|---|--:|--:|--:|--:|
| Heap in use, with deaths | 25 | 48 | 47 | 49 |
| Heap in use, calm | 22 | 32 | 42 | 42 |
| Resident anonymous memory, with deaths | 74 | 126 | 140 | 141 |
| Resident anonymous memory, calm | 94 | 114 | 126 | 134 |

Both level off after about half an hour. In a sampled profile of the first minutes, the largest growth was in windows' heads that had been read for searches. The rest of the resident memory is free, and we put it down to the heap's first huge pages, which are never returned.

## The service limits itself

Debian and Ubuntu forbid the counter to the packaged service. A unit cannot know `--memory`, so it has `Delegate=memory`, and a stitcher that lacks the counter moves into a cgroup below its own.

One host of 10,000 threads was replayed into the unit with `--memory 64M`, for ten minutes in an emulated guest with Linux 6.1 and ext4. Single runs, in MiB:

| Limit | Highest resident size | The cgroup's peak, with its cache | Killed |
|---|--:|--:|---|
| None | 77 | 198 | No |
| `memory.max` of 56 | 58 | 56 | No |
| **`memory.high` of about 56** | 57 | 58 | No |

`memory.max` is exact to the page, but kills a process whose dirty pages cannot be written in time. `memory.high` only slows it, and was passed by 2 MiB. None of the three caught up under emulation, and both limits made less progress than none: the file's pages now really go to the disk. So a stitcher that may count its faults sets no limit. Nor does one on a tmpfs, whose files would count.

**Wrong guess.** That the limit could be `--memory` itself. The 8 to 10 MB that the stitcher has touched before it moves stay with the cgroup that it leaves, so they are taken off. The program's own pages are charged to whoever read them first.

`CAP_PERFMON` for the unit would have been one line, but lets a server on the network trace the machine.
