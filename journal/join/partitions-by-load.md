# How many partitions

## The problem

Every stitcher had a partition. Each partition costs about ten calls, six syncs and a summary for every window, and each pair of them a letter in each of five rounds, with its hosts' labels again.
None of that depends on the load, so a light cluster paid mostly for it, and a large one by the square of its size.

## The choice

A driver has one partition for about 3 MB of records in a window, and every node has one once that would be more than half of them. That is about 40 ms of joining, so a backlog still goes ten times as fast as time.
It starts again from its residue when a window needs more, or when a quarter would have done for ten minutes.

- Nodes with no partition send their hops to one, so those hops move twice. Below half of the nodes that is cheaper than the letters.
- Results would fill only a few disks, and the fullest decides what is kept. So a driver takes the emptiest nodes, and moves on after an eighth of a disk. Small disks get more partitions, so that it stays five minutes.
  Moving only the copies would have needed no new era, but holdings would break into thousands of runs, and roll-ups with them.
- One partition has one node's memory for waiting hops. It does not shed while there are other nodes: it fails, and the next driver takes them all.

## Measured

Two pinned cores of a busy machine, so the figures are low and only the pairs compare. Recordings are the better of two alternating runs of `lab.bench`, on three stitchers.

| | Before | After |
|---|--:|--:|
| nginx, M events per CPU-second | 2.34 | 3.02 |
| postgres | 2.97 | 3.72 |
| redis | 1.51 | 1.86 |
| haproxy, whose recording is small | 1.03 | 1.06 |
| Live, 6 hosts of 100,000 events/s on 3 stitchers, ns an event | 451 | 404 |
| Live, 48 hosts of 20,000 on 16 | 1,057 | 778 |

## What many partitions still cost

`stitch-lab join` on 256 simulated hosts of the real mix, with assembly and without the network, the least of four:

| Partitions | 1 | 8 | 128 |
|---|--:|--:|--:|
| ns a hop | 1,520 | 1,330 | 2,160 |
| Bytes moved for each hop | 0 | 129 | 161 |

One is slower than eight here, probably because its windows of 27 MB leave the cache. A cluster would give that load about sixteen. A load that needs all 128 has longer letters than this one, and was not run.

Matching, pulls and the copies of hops were 6 to 7% of a stitcher's profile, with no function above 0.8%. We meant to cut that to a third, and did not. Prefetching the covers for each hop, the largest
item, gained nothing (1,330 and 1,340 ns) and was dropped.
