# Link in one place, and assemble anywhere

**Problem.** Each join has seven barriers across all stitchers, so the slowest machine sets the age of every answer, and one failure ends an era. With [zones](../cluster/zones.md) and [relief](../cluster/stragglers.md)
nothing is lost any more, but answers still get 4 to 20 s old in those faults. The barriers serve only matching and pulls. All else is independent work for each request.

**The test for this step.** Split linking from assembly within one process. Go on only if links and tiers stay the same, for gRPC and followed waits too, at under 500 ns a hop.

**Result.** They are the same in every request that we have. Linking takes 400 to 440 ns a hop on real servers, and 620 for 600 simulated hosts, which misses the figure. Go on. `--input` and the cluster now work this way: [the driver](the-linking-driver.md) has the cluster's half.
Skeletons have since lost their segments, and tiers are the assemblers' again, so the figures below are of the first form.

## The design

`src/analysis/skeleton/linker.h` is the place to start reading.

| Role | Calls | State |
|---|---|---|
| A stream's owner | `MakePush`; `Stocks::Add`, `Supply` and `Keep` | Host windows, which either copy of the stream has |
| Linker | `Arrival`; `Linker::Add`, `Link`, `Save` and `Waiting` | A residue of skeletons |
| Assembler | `OrdersOf`, `Assemble` | None |

A hop's name is its window, stream and index. A plan is a list of tasks, each with its requests' graphs, origins, doubts, latencies and tiers. Requests stand in the order of their roots' names, and tasks are cut by bytes.
So a plan follows from the records alone, and a task gives the same bytes wherever it runs.

No rule is written twice. `Matcher` and `Origins` read skeletons as they read shares. `Claimer`, `TreeBuilder`, `PathWalker` and `TrailWalker` are templates over whole hops and skeletons, so a rule that reads a field which skeletons lack does not compile.

## Options

| Option | Links | Tiers | ns a hop | |
|---|---|---|---|---|
| A prototype: a call meets its callee by an equal key, and has one bit for "awaited" | 91% on gRPC, and else all | Within 1% in 82% on gRPC | 100 to 180 | No ranges, open hops, origins or restarts. Stored graphs are linked and blamed anew when read, so every difference would be detail that contradicts its sealed tiers |
| Skeletons with byte ranges and merged segments. A request that follows a wait gets its tiers only from whole hops | All | The same, but none for 12% of overloaded nginx's requests, and 48% of PostgreSQL's | 400 to 560 on a busy machine | Built first. It fails just where saving detail matters most |
| The same, and trails have skeletons too (chosen) | All | The same to the nanosecond | 460 to 550 there | 2 to 13 more bytes a hop |

A request with over 256 followed waits is cut off by a count that skeletons can only bound. The linker then says that it has no tiers. No recorded request was such.

In memory a skeleton has a fixed size: 128 bytes, with 56 for each call and 16 for each segment right behind it. That is more than most packed hops. So on the wire they are packed, to 45 to 75 bytes a hop with all else that a host window says.
We had estimated 28. The checksum, the hash that orders twins, and a fleet's many connections take the rest.

## The proof

`stitch-lab linker --check` joins by partitions and by the linker. It compares each window's digest, which covers hops, trails, links, origins and the ledger. It also compares each planned request with the one that is decoded from the partitions' stored graphs:
id, times, events, doubts, graph and tiers. Then it links again, with a new linker for each window and the pushes backwards, and wants an equal plan.

| Recordings | Runs | Requests | That follow a wait | Different |
|---|--:|--:|--:|--:|
| The suite, four servers under load, and an estate of 13 services | 252 | 929,010 | 86,773 | 0 |
| The same, without each of up to three hosts | 660 | 3,141,838 | 54,778 | 0 |
| 600 simulated hosts, whole and without each of three | 4 | 962,949 | 4 | 0 |

Those are equal because they share their rules, so they do not show that moving the rules left them alone. For that, the partitions' digests of five recordings were the same before and after, and no score of 81 runs of the suite changed with `--input`'s new path.
A late host is a missing one, followed by a new linker from the earlier residue. Each half is checked, and no driver does both yet.

`Linker.AgreesWithThePartitionsOnTangledRecords` does the same on random records. It found a fault of the old join: a residue's marks did not hold a link's time, so after a restart two connections that a firewall had made alike could share one fate.

## Cost

Medians of three runs on an otherwise idle 32-core AMD EPYC VM, by `stitch-lab linker` and `join` with tcmalloc preloaded, all recordings side by side. One run of the three was up to 40% slower throughout.

| ns a hop | nginx | PostgreSQL | Redis | gRPC | 600 simulated hosts |
|---|--:|--:|--:|--:|--:|
| Owner: make the push | 315 | 317 | 341 | 409 | 455 |
| **Linker: read it** | 56 | 64 | 63 | 61 | 77 |
| **Linker: match, pull, build trees, blame tiers, plan** | 353 | 347 | 374 | 343 | 542 |
| Linker: save the residue | 11 | 19 | 28 | 13 | 95 |
| Orders and supply | 71 | 81 | 81 | 90 | 212 |
| Assemble, with all detail | 904 | 1,166 | 898 | 1,500 | 1,350 |
| All | 1,710 | 1,994 | 1,785 | 2,416 | 2,731 |
| The partitions: one; eight | 1,476; 1,751 | 1,772; 2,189 | 1,335; 1,971 | 2,122; 2,532 | 2,058; 2,128 |
| Bytes pushed, of the host windows' | 51 of 88 | 45 of 90 | 50 of 87 | 47 of 106 | 75 of 118 |

So the split buys isolation, and as yet no CPU. A window of 600 hosts has 437,000 hops, and takes 0.24 s to link once its pushes are read. Its profile is flat, and it is the only one that does not fit the cache.
`--input` takes the same or up to a fifth less CPU on the real recordings. On the 600 hosts it takes 17% more, and 4.2 s for 3.7.

| Task size, for 600 hosts on a busy machine | 256 KiB | 2 MiB (now) | 16 MiB |
|---|--:|--:|--:|
| Supply and assembly, ns a hop | 3,112 | 2,199 | 1,817 |
| Stored bytes a hop | 51 | 40 | 34 |

2 MiB suits the threads of one process. A cluster will want about 8, and `--input` must then use the same.

On that busy machine, keeping trails in their pushes' own buffers and not sorting them to save them took saving from 286 to about 100 ns. Prefetching covers came with it, as did tcmalloc, and together they took linking from 873 to about 690. We did not measure those apart.

## What rebuilding would save

Without one host of 600, 95 to 97% of the planned requests were as with it, but only 1 or 2 of 113 tasks. Every task has some request through that host. So rebuilding only the tasks that changed saves nothing.
