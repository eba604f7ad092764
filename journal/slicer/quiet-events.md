# Quiet events

## The problem

Decoding and slicing took 28 ns of each event of the fleet shape. A profile put 12 of them in
three loops that every event passed through: copying its form, sifting it, and summing its checksum.
Yet most events change nothing but their thread's tally.

Figures are thread CPU time for `DecodeBatch`, `Slicer::Push` (which includes it) and `EncodeBatch`
over the first seconds of recordings with hosts taken in turn, as the least of three or more runs for
each round of batches. The 32-vCPU EPYC VM had a load of 60 to 180, so pairs ran side by side or one
right after the other. "Real" is nginx and the payments application at 8,000 requests/s.

## Options

| Option | Verdict |
|---|---|
| Store all events by thread; the slicer scans forms with SIMD and sorts the markers by time | Not built. On paper about 4 ns an event and 10 a marker, which loses on real recordings |
| The encoder sets aside the events that no rule looks at, and the slicer gets them as counts | Kept (83c47e0) |
| Also set aside wakes of futexes that nobody has ever waited on | Not built. They are a quarter of the simulator's markers, but real locks seldom make such a call, so only the simulator would gain |

| | Markers | Bytes/event | Decode ns | Decode and slice ns |
|---|--:|--:|--:|--:|
| Fleet shape | 24% | 1.71 to 1.43 | 7.6 to 3.5 | 28.2 to 14.0 |
| Lean shape | 59% | 1.81 to 1.66 | 8.8 to 7.3 | 53.1 to 41.6 |
| Real | 90% | 1.87 to 1.88 | 11.9 to 12.1 | 96.1 to 87.8 |

**The gain follows the share of quiet events.** The real recording is of proxies and small services
that do little but talk on sockets, and it gains a tenth where the fleet shape gains a half. Its
bytes rose by 0.6 to 1%. The size fell elsewhere because a quiet event needs no entry for its
thread, and a whole call is one row.

Two things were given up. A stitcher verifies the checksum of the quiet columns but does not unpack
them, so it no longer notices if a faulty collector wrote nonsense there; nothing is computed from
them, and `dump` and the deep audit still read them. And unpacking a whole batch now needs a sort,
which makes it several times slower. No stitcher does that.

## In a whole cluster

We ran 83c47e0 and its parent on an idle 32-vCPU VM, alternating, three times each, with
`python3 -m lab.bench --quick --seed 177 --cases fleet lean --seconds 10`. Medians and ranges, in millions
of events per stitcher CPU-second:

| | Before | After |
|---|--:|--:|
| Fleet shape | 14.7 (14.1 to 15.0) | 21.3 (21.1 to 22.8) |
| Lean shape | 6.5 (6.5 to 7.4) | 7.2 (6.4 to 7.4) |

The fleet shape gains 45%. The lean shape's ranges overlap, so these runs show no gain for it.

## Whether the answers changed

We compared `stitch requests --json` before and after, less the ids, which come from checksums. All
40,061 requests of the fleet shape and 178,477 of the lean shape were equal, with their counts of
events. Of 238,088 real ones, 1,842 differed: that recording lacks some switch-ins, and a file write
that was now quiet had been the sign that its thread was running again. So the first event after a
switch-out stays a marker (535a90c). Then 490 differed, all in `blame` alone. In those that we read,
some microseconds had moved from `unknown` to the thread, because a plain call now gives that sign too.

A write to a file also ends a thread's series of retries on a futex, which is why a run has a bit for it.

## The checksum, and a wrong guess

A run's checksum must not cost a hash for each event. So an event's checksum became H(n + 1) - H(n),
and a run's is the difference of two hashes. We assumed that the one multiplication of `Mix` would do
for H. A test of the deep audit on 280 events lost two of them, and passed once H had two rounds: with
one, the differences between neighbours repeat.

## The encoder

The first encoder of this format was slower than the old one, with a long branch-free loop for each
step. Cutting those into short loops, so that no store's address hangs on a look-up in the same
loop, gave most of it back (95cbdb7). Clang was also turning selects into branches.

| ns an event | Fleet shape | Lean shape | Real |
|---|--:|--:|--:|
| The old format | 26.2 | 29.7 | 38.1 |
| Long loops | 34.7 | 37.9 | 42.3 |
| Short loops | 29.5 | 32.9 | 35.7 |
| And with no conversion of selects (and `-march=x86-64-v3`, which alone did nothing) | 27.1 | 29.9 | 34.1 |

Last, objects and positions got Huffman coding alone. On a shorter stretch of the recordings the old
format then took 25.8, 29.2 and 35.0 ns, and the new one 26.2, 27.1 and 29.1. The profile is flat, and
zstd is about a third of it.

## What did not help

- Prefetching a batch's threads and objects (229bcac), or the ends of its timelines: within 2% or the noise.
- `-march=x86-64-v3`: within 3% for decoding and slicing, so the programs still run on any x86-64.
- No Huffman coding for columns under 256 bytes: the same time and size.
- zstd at level 3 or 5 for the columns with repeats: 0.6% or 2% fewer bytes on the real recording,
  for 1 or 8 ns more to encode, and more bytes on the fleet shape.
- Better models, judged by their entropy. Threads by recency would save 0.2 of the fleet shape's 11.4
  bits an event. On the real recording that and times by kind of event would save 1.2 of 13.3. Both
  cost the decoder a serial step for each marker, so neither was built.

A batch is decoded once, but hashed five times: on arrival and for the log at each of two copies, and
by the slicer. With the hashing of results that is under 3% of a stitcher's time.
