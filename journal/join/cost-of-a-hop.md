# What a hop's contents cost

## The problem

A hop is walked and packed by the slicer, then linked, unpacked, blamed, summed, cut into columns and compressed by the join. That was over a third of a stitcher's CPU. The aim was a quarter of that cost, and it was missed:
about four fifths remain.

## Method

The machine had a load of 50 to 90. Old and new ran at the same time on one CPU, as `stitch-lab slice` and `stitch-lab join --partitions 3`, on five real recordings of 15 s. Two copies of one build differed by 1.3% at most.
Instructions are from `valgrind --tool=cachegrind` on a sixth of an nginx recording, with debug information stripped, which it cannot read. Each change but the formats' left the digests the same.

## The floor

An nginx hop has 22 events, 6 segments, 0.8 calls and 85 bytes, in about 40 fields. The floor counts 15 instructions for a span, 6 for a field that is read or written, and 30 for a look-up in a table.

| Instructions a hop | Before | After | Floor |
|---|--:|--:|--:|
| Walking the path | 1,680 | 1,680 | 300 |
| Gathering its jobs and calls | 1,130 | 1,090 | 200 |
| Naming and packing | 1,740 | 1,250 | 350 |
| Linking, and the digest | 920 | 690 | 200 |
| Unpacking | 910 | 840 | 250 |
| Blame | 530 | 520 | 150 |
| Sums and their fold | 2,150 | 1,330 | 300 |
| Columns | 1,470 | 1,180 | 350 |
| zstd | 840 | 630 | 300 |
| | 11,370 | 9,210 | 2,400 |

So even the floor is a fifth of the old cost, and the code is at a quarter of the floor's speed.

## What each change gained

As a part of the whole command's time, which includes matching or applying events.

| Change | nginx | postgres | redis | haproxy | grpc |
|---|--:|--:|--:|--:|--:|
| Join: a reader with no check for each field; columns in one pass; each owner once in a summary, with its coarser forms worked out once for all bands; hops in the order of their requests | -7% | -18% | -18% | -15% | -18% |
| Join: those, and each shape stored once, and every connection remembered | -13% | -15% | -21% | -22% | -19% |
| Slicer: shares are packed as they are named, with no list of segments between | -6% | -2% | -5% | -6% | -1% |
| Slicer: a path's samples are sorted only if one of its threads has any | +1% | | -2% | -1% | |

## What gained nothing

| Try | Result |
|---|---|
| No branch in choosing a row's example, or in merging two rows. Those lines had a fifth of the samples in their functions | Within 2% either way. With its sibling busy, a core is short of issue slots and not of predictions |
| Finding an actor among the first seven with one vector comparison | 260 instructions more than a table of hints with a short way for plain shares, and the same time. Removed |
| `-O3` and more inlining for the join, the graph and the sums | 0 to 4% of the join. Not worth the longer build |

We had guessed that checked varints were most of unpacking. Taking the checks out saved 8% of it: a varint with no branch is twelve instructions, and filling the structs is the rest.

## Designs that were not built

| Design | Why not |
|---|---|
| The join stores parcels without parsing them | About 95 bytes a hop for 26. The columns must know the fields |
| A hop as a shape, shared by its like, and a list of durations | With a pool's threads in it, we expect a shape to repeat too seldom in one partition's share of a host window. Without them it saves about 900 instructions (arithmetic), and needs a second format of hops for good |
| Blame summed for each hop by its slicer | A sum's key has the route and the band, and only the root knows those. Segments are already summed by owner between calls |
| Running sums in place of the walk | Whose a slice was is known only at the reply or later, and each event would pay |
| Paths only for slow requests and a sample | The rest would have to come from batches, which are kept for a minute and not for hours. And a baseline would be a sample |

The last is the only one that could give a quarter. It needs a decision that `show` may have less detail for fast requests.
