# The join's CPU and bytes

The aim was 1.5 µs a hop, with summaries and stored graphs. All figures are from `stitch-lab join` on a machine whose load
was 30 to 60, where one binary's time varied by 20%. So small changes were judged by `perf`, against LZ4's share of the
same run, whose work they did not change.

## CPU

The first version (7430e2f) took 1.9 to 2.4 µs a hop on the fleet shape, and 2.4 on the lean one. We had expected matching
to dominate, and had built it on counting sorts for that reason. It was about 5%. On the lean shape, summaries were 36%,
cache misses in pulls and assembly about 15%, and LZ4 14%.

| Change | Result |
|---|---|
| Prefetch pulls 16 at a time, and the next requests' hops (713652b) | Fleet 1.90 to 1.68 µs |
| `[[gnu::flatten]]` on the decoder | Little: Clang flattens one level only, and the varint reader stayed a call |
| Inline varints and the rows of a summary; no second hash of keys that are hashes (f77016b) | Lean about 1.68 to 1.56 µs |
| LZ4 acceleration 4, 16 and the highest | Stored bytes 114 to 123, 147 and 194; at most 0.2 µs saved. Not taken: graphs are kept for hours and cross the network |
| `-DNDEBUG`, to drop Abseil's assertions | 2 to 5%. Not taken |

What is left, on the lean shape: summaries 30%, LZ4 16%, decoding 5%, copies 4%. Summaries write an 88-byte row for each
owner of each request and hash it again when they fold, so that is the next thing to redesign.

While every window was joined twice, we designed a cache that let the final join reuse the provisional one's summary and
compressed graphs, keyed by the digest of the requests that both agree on. It would have saved about 30% of the two. Running
only the final join in steady state saved half, so it was not built.

## The second pass

With [each hop moved once](move-once.md) there is no LZ4 but for the slowest 1% and for small pieces. The aim was to halve the CPU. On three partitions,
the lean shape went from 1.14 to 0.69 µs a hop and the fleet shape from 1.10 to 0.73. With 600 hosts on 32 partitions it went from
1.28 to 0.97, not counting the LZ4 that messages no longer need. So the aim was missed. These figures are lower than those above
partly because the benchmark's allocator was now set as a stitcher's is: page faults had been 15% of it.

| Change | Result |
|---|---|
| Labels, and parcels stored as they came (0807182) | Lean 1.13 to 0.94 µs |
| Rows summed by owner as they come, in a table of our own, and folded in place (18e35a9) | Lean 0.76 |
| `emplace_back() = {..}` for `push_back({..})` (dade471) | About 7%. The temporary was written by fields and copied in wider loads, which stalls: 72% of the samples in the path's walk were one such copy |
| Rows found by their names' hashes, and interned only when new (792ce8c) | Lean 5% fewer instructions |
| Varints with the first two bytes unrolled | Fleet 5% fewer instructions. It first pushed `String` out of line |
| Segments decoded only on the path; parcels written one partition at a time (cc7281d) | Fleet 9% fewer instructions; lean nothing |
| A binary search with no branch (cc7281d, removed in 2e32d1c) | Nothing: the lists are so short that leaving the loop is what is mispredicted |
| Labels in one arena, and prefetched | Nothing, though their cache misses were 11% of the samples at 32 partitions. Not kept |

The profile is now flat. Summaries are about a fifth, decoding a tenth, and no other step is over 7%.

## The third pass

The whole stitcher was profiled on the lean shape and on real recordings. The slicer is 29% of both, the kernel 25%, the join with its
hops 16%, summaries 10% and decoding 5%. That was on a busy VM, which swells the kernel's part. Only two places stood out, both cache misses:

| Change | Result |
|---|---|
| A request's rows are hashed and prefetched first, and found afterwards (5c0f590) | Summaries 10.2 to 7.0% of the lean profile, and 10.9 to 8.6% of the real one |
| Labels are prefetched link by link, over three requests (5ac2eba) | With 1,000 hosts on 6 partitions, 1.94 and 2.18 to 1.66 and 1.66 µs a hop. Lean: nothing |

The second is what had failed before. A label is four dependent loads from its hop, and this time each is fetched a request before the next.

## Bytes

A hop moved twice at first: to its connection's partition, and then to its root's. On separate machines that was most of the traffic.

| Option | Bytes moved per hop, fleet shape | |
|---|--:|---|
| First version, 8 partitions | 390 | |
| Tighter hops: a short prefix, tids as differences, the actor in a segment's first byte (0b4807e) | 342 | Taken. A hop fell from 189 to 162 bytes, and a stored one from 114 to 103 |
| Leave the body where it was sliced, and move only its prefix until it is claimed | about 255 | On paper. It adds a round, and a residue would have to bring prefixes and bodies together again after a restart |

Compression, measured on the first version's 405 bytes a hop with 16 partitions, both ways:

| Codec | Bytes | CPU per hop |
|---|--:|--:|
| LZ4 | 228 | 1.2 µs |
| zstd -5 | 240 | 1.6 µs |
| zstd -1 | 206 | 2.4 µs |
| zstd 1 | 187 | 3.2 µs |

A byte sent between those machines cost about 6 ns, so LZ4 only breaks even and zstd loses. Messages were therefore compressed
only on slow links, with LZ4. A round's messages mix hops from all hosts, and so compress worse than shares do as partitions
are added: to 61% with 6, and 63% with 16, against 50%.
