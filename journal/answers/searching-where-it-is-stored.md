# Search where the requests are stored

**Problem.** With 600 hosts, `--slowest 20 --host` moved 137 MB for a minute of history, took over 30 s on stitchers that were 70% busy, and made everyone's answers 8 s old.
Every piece has a request through every host, so its Bloom filter ruled nothing out. The asking stitcher then fetched, unpacked and blamed every request to find one in two hundred.

## What was built

| Part | What it does |
|---|---|
| Peaks | Each piece lists the slowest latency for each host, tier, entry tier, endpoint, failure and client, by origin. Roll-ups keep the greatest. A holder descends them, the slowest first |
| The search | Takes the best 1.25 N + 4 pieces, and reads from their windows what is slower than the last. If that does not fill the list, it takes four times as many |
| Filters at holders | A holder tests labels and roots without blaming, and sends a copy with only the matches |
| Shared replies | Blocks never change, so like reads share one job, and one reply from a cache of a 128th of the memory |
| A steady sample | `why --host` reads windows at multiples of a power of two, and the newest. They were counted back from the newest, so no two questions read the same |
| The pool | Two reads of graphs and two others at a time, on cores that fresh windows leave. A read whose asker has given up is dropped, and a question ends when its client closes |
| Ids in the filter | A request's id no longer says which piece has it. Without this, `show` would unpack a whole window twice |

## Figures

Nine stitchers held a minute of 600 hosts of `--shape lean`, 2.3 M requests, with a lock incident on one host. Each question was asked five times, about different hosts, after the load had ended.
CPU is that of all stitchers for one question. The machine was shared and at a load of 50 to 70, which inflates all times. One run each.

| Question | CPU before, ms | After | MB before | After | Which part gains |
|---|--:|--:|--:|--:|---|
| `--slowest 20 --host` | 3,598 | 109 | 135.5 | 0.46 | Peaks |
| `--slowest 20 --tier` | 654 | 22 | 14.8 | 0.46 | Peaks |
| `--slowest 20 --client`, with a port | 1,821 | 872 | 64.9 | 2.0 | The filter; peaks know no port |
| `why --host` | 818 | 655 | 21.4 | 0.77 | The filter |
| The same again | 769 | 45 | 21.3 | 0.71 | Shared replies |
| `profile --host` | 156 | 85 | 3.6 | 0.26 | The filter |
| `--slowest 20` | 35 | 18 | 0.26 | 0.26 | |
| `show` | 3 | 4 | 0.02 | 0.02 | |

All of those answers were the same bytes before and after, but for `why --host`, whose sample has moved. `Answers.EveryFilterGivesWhatASearchOfAllRequestsDoes` holds lists against a plain search.

## Under quotas

Nine stitchers had CPU quotas that 600 lean hosts filled to 70%, and 20 users asked. The machine was at a load of 80, and could not make 39,000 requests/s, so these are single runs with fewer. Medians in seconds:

| | 15,000 requests/s, 0.13 cores each | 27,000, 0.23 cores each, with the first two changes below |
|---|--:|--:|
| `why` | 1.1 | 0.22 |
| `why --host` | 7.1 | 1.4 |
| `--slowest 20` | 1.5 | 0.33 |
| `--slowest 20 --host` | 1.6 | 0.34 |
| `show` | 0.08 | 0.03 |
| Age of answers at p99, with no users and with 20 | 3.2, 15.6 | 2.7, 10.9 |

- **Heads count in buckets of 4%.** Where latencies are close, the bucket of a host's 20th slowest holds more than a window's slow graphs, so all its other graphs were opened. Now a holder says whether they can have a match: not if three of its slow graphs are too fast.
- **A quota hides who is busy.** A question that starts while no fresh job runs uses the time that the next one needs. So reads of graphs rest while answers are over 1.5 s old.
- **The linker's node was past its quota with no users,** at 1.6 times the others' CPU, and had the heads that every question reads. Questions now go to the other copy. That was not measured by itself.

One last run had all three changes and the full 39,000 requests/s, on 0.15 cores each. Answers were 10 s old before anybody asked, so reads of graphs rested throughout: the medians were 0.74, 13.4, 4.8, 6.1 and 0.08 s, and answers grew 60 s old.
No question failed in any run. But **the target is missed under quotas,** and was not tried on whole cores.

## What it costs

A row has six bytes, so 600 hosts add 4 KB to a piece of about a megabyte. The simulator's pieces are tiny, and there a test of a full disk lost the graphs of 8 windows in 240. With rows of eight bytes, which small pieces also kept beside their graphs, it had lost 29.

It also left the logs of a late host 330 KB of a tiny disk, where `Overload.WhileAHostIsLateOldGraphsMakeRoomForTheLogs` wants 350. The finest roll-ups are only a cache, so they now give way after the last graph, and the logs get 391.

`--slowest` takes five rounds of calls where it took two, and `why` three. Two of those, and `why`'s, are for heads, which only partition 0 has since the [linker](../join/linking-and-assembly.md) came.

## Options that were not built

| Option | Why not |
|---|---|
| Each host's 20 slowest requests in each piece | That is nearly every request of a piece. One latency for each finds the same pieces |
| Peaks in the heads, which need no call to other holders | A search would fetch every host's peak for every span, to use one |
| One sketch for all keys, with no table | Countless clients would fill it, and spoil the hosts' bounds |
| Sums of blame for each host | A request has 11 hosts, so summing would cost 11 times as much, and a piece's summary would have 600 parts |
| Graphs in small chunks, to read one request alone | Labels and connections are shared within a string. At 256 KB it already takes 51 bytes a hop against 40 |

## A wrong guess, and the miss

We expected filtering at the holders to halve the CPU of `why --host`. It saves a fifth. Blame was never most of it: 60% is taking columns apart, which must be done in order, for all 450,000 requests of the sample, to find 2,000.
That was 480 ns a hop. We estimate the floor with this format at 60: zstd, and the state that each hop carries to the next. Not writing out the hops that are not wanted would save about a third.
So the first `why --host` about a host still costs as much, now spread over all holders and below fresh work. Its sample is also thin in time: at 80,000 requests/s it is eight windows of four minutes.
The next step is a sample that takes every window's slow graphs, which are a hundredth, with weights.

## Second pass: the same answers for less

With 20 users under quotas, `why --host` took 5.5 s at the median and `--slowest 20 --host` 3.0 s. We had thought that the first question about a host was the cost. A profile of repeated ones said otherwise: with every reply cached at the holders,
the asking stitcher still unpacked and summed the sample anew (a third of the CPU), in two rounds for each window. And the search for the slowest asked all nine partitions about each of its 29 windows, twice.

Nine stitchers held 80 s of 600 lean hosts at 39,000 requests/s. Both programs read the same folders, and every answer was the same bytes. CPU of all stitchers for one question, in ms, at a load of 80; one run before and two after:

| Question | Before | After | What gains |
|---|--:|--:|---|
| `why --host`, the first | 618 | 349, 377 | The reader of columns writes out only requests that have a hop in one of that host's bundles. A varint after the columns says where the labels are |
| The same again | 60 | 9.2, 9.6 | A host's sums of final windows are kept, up to 8 MB: 20 ms by the old profile. Most of the rest was their calls |
| `--slowest 20 --host`, the first | 65 | 26, 38 | A peak names its piece, and only that is read |
| The same again | 12.5 | 4.5, 5.5 | That, and names that passed are not checked again for a minute: 2 ms by the old profile |

A first `why --host` also takes about 8 rounds for its graphs where it took 30, and small reads of slow graphs no longer queue or rest behind large ones. Those two save time only, and were not measured alone.

Under quotas of 70%, with 20 users, one run each. Medians in seconds:

| | `why` | `why --host` | `--slowest 20` | With `--host` | Age at p99, with no users and with 20 |
|---|--:|--:|--:|--:|--:|
| Before | 0.64 | 5.5 | 0.90 | 3.0 | 3.9, 30 |
| After | 0.60 | 0.78 | 0.38 | 0.43 | 3.1, 7.1 |
| After, again, at a load of 90 | 0.48 | 0.51 | 0.24 | 0.27 | 9.8, 40 |

Those users all ask about one host. The first question about a host took 2.0 s there, down from 4.6, so 20 users with a host each would still miss the target. What is left is the state that each hop carries to the next (40%) and zstd (14%).

Provisional windows are not kept: a partition that is briefly missing cannot be told from one that has no match. The weighted sample of slow graphs was set aside on paper, since the test for noise counts requests, and it would change the answers.
