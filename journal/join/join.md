# The join: match first, pull second

## The problem

The join runs as partitions on several machines, and its results must not depend on how many there are, on how many
windows are settled in one set of rounds, or on where a restart fell. The first plan was that a root's partition asks for
each level of its tree and that a hop goes to whoever asks first. That has two faults, both seen on paper before any
code: it takes two rounds a level, and "first" differs between a run of ten windows and ten runs of one.

## What was built

- **Matching needs no message.** Both ends of a connection reach one partition, which reads the records in window order
  and gives each hop one parent. No pull can change that choice, so a whole run is matched before any pull is sent.
- **Pulls cannot compete,** so they can be forwarded. Whoever holds a callee sends it to the root's partition and pulls
  the callee's own calls in the same round. A tree of depth *d* takes *d* + 1 rounds and not 2*d*. The price is that nobody
  counts a tree's hops while it is pulled: depth is limited in the pull, and size only when the tree is put together.
- **A late callee is a root that books its tree as unclaimed.** Its callees are then settled at once, with the code that
  pulls requests, and do not wait 60 s. Only cycles and chains past the depth limit are left for the horizon.
- **An answered call lives for exactly the skew bound.** All its possible callees have been read by the time that its own
  window is settled, so it never enters a residue. Keeping every call for the horizon would be 48 M entries at 400,000
  hops a window. Calls that were given up, or whose callee is reported open, are the only ones that linger.

Set aside on paper: dropping a call once its bytes are used up by callees. Whether it is used up depends on hops that a
restart has already forgotten, so the residue would have needed a record for every call.

## Hops that wait for an open caller

At first only the 60 s horizon bounded them. To measure it, the fleet's stall was moved after the calls and made 5 s long
(a local change; `--hosts 100 --rate 25000 --seconds 16`, 193,095 hops). Residues came to 1,060 bytes a hop, against 1 in
a calm fleet, and the join took about 4 µs a hop against 1.2. The notices of open hops and calls had raised the records
from 162 to 796 bytes a hop as well, so residues are only a part of that.

| Limit | |
|---|---|
| Bytes in a partition | What is cut would depend on the count of partitions |
| Bytes on a connection | With a connection for each call, it bounds nothing |
| All waiting hops in a shard | Whether a child still waits depends on pulls, which a run of windows makes after all its matching |
| Hops with no known parent, in each of 1,024 shards | Taken. A shed hop is a root that books its tree, so its callees go too |

The price is that a partition is now whole shards, so a count that is no power of two is uneven: by 5% with 48. The
stalled fleet stays far under the limit and has the same digest as before. A smaller limit would bound more usefully, but
one pipelined connection may rightly have thousands of hops waiting. Rewriting them with every residue remains.

A third of the random test's seeds have a limit of a few hops. With the order of shedding left partial on purpose, it failed
on its thirteenth seed.

## How it is checked

`determinism_test.cc` makes random records on a few dozen connections and eight byte positions around the wrap, with
overlapping calls, duplicates, cycles, notices that vanish and waits past the horizon. It settles them with one partition,
window by window, and then with random partition counts, runs, orders and restarts. Heads must be equal, and the ledger
must balance by checksum.

Five planted bugs tested the test: no marks in the residue, no memory of spent calls, a pull that ignores the horizon, no
servers in the residue, and duplicate calls left unnoticed. It caught the first four within three seeds. It cannot see the
fifth, in which both callers are the same bytes, so that has a test of its own in `partition_test.cc`.
