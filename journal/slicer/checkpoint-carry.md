# A checkpoint is a carry and a rest

**Problem.** A checkpoint was the slicer's structs, field by field. Every release had to read every older layout into its own structs, so no field could be
deleted or moved, and five versions' conditions stood in the structs themselves. The rebuild of the slicer changes nearly all of them.

| Option | Why not, or why |
|---|---|
| Keep one versioned layout | It freezes the rules that we want to delete |
| Drop checkpoints at an upgrade, and slice again from the log | Batches before a checkpoint may have been retired. Open hops and the ledger would be lost, and the audit would not balance |
| Tag all of the state | Every habit and timer becomes a stored format for good, and every checkpoint pays for tags |
| A small tagged carry, and an untagged rest for the same layout (chosen) | A failover within a release stays exact to the byte. An upgrade keeps what the promises need |

The carry has what cannot be learnt again: the stream's place, the ledger, partly written windows, definitions, connections' positions, and open hops with their calls.
Habits of programs are left out on purpose. They come back within seconds, and they are the part that changes most. So the test that habits carry over from version 4 went.
Hops that were open at an upgrade get the doubt `carried`, since their threads' earlier steps are gone.

The rest is guarded by a hash of the release and of its types, and not by a number that someone must remember to raise.

Versions 4 to 8 are read by frozen descriptions of their layouts in `slice/stored/`, which include none of the slicer's structs.

## What it costs

Measured on recordings of 13 real services at 100 requests a second, with a checkpoint every 50 batches. Times are thread CPU.

| | Carry | Rest |
|---|---|---|
| A Tomcat host | 0.38 to 0.52 ms, 43 to 48 kB packed | 1.2 to 1.4 ms, 122 to 125 kB |
| All 13 | 3.0 ms, 325 kB | 9.1 ms, 778 kB |

A preview never leaves its process, so its checkpoint now has no carry.

It was worse on a simulated host with 1,540 threads, and seeds with a tight disk failed: 38 of 97 kB were the carry, and 30 of those were threads.
Nearly all are asleep with nothing in hand, and their checksums and times do not compress.

| For a thread that has rested for 100 ms | Packed carry |
|---|---|
| All fields | 38 kB |
| Its events summed as background, one span, and one time in steps of 100 ms | 30 kB |
| That time in powers of two, and no id stored twice | 18 kB, of 78 |

The first table is from before these two steps. Leaving the carry's fields out of the rest was not tried: it would tie the exact restore to the tagged one.

## Tables in columns

The rest shrank too, for the same host. We first guessed at closed sockets, and leaving them out gave nothing: there were three.

| The rest, as a mean of its checkpoints in one run | KB | ms to write and compress, on a busy machine |
|---|--:|--:|
| Row by row | 49.8 | 3.2 |
| Tables in columns, 256 rows at a time (chosen) | 38.2 | 2.3 |
| The same, with differences between neighbours | 35.7 | 2.5 |

With columns alone, one of 300 seeds still failed. With the smaller carry too, none of 1,200 did.
