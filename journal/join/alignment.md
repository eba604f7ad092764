# Aligning recordings

A live collector measures its clock against the cluster's. A recording has only its own host's wall clock. No link depends
on time, but hops are filed in windows by it, and the join looks only one window ahead. A host that is 5 s off therefore
makes its callees roots.

**What is compared.** A write that ends at some byte of a connection, and the arrival of that byte at the other end. Slicing
first and comparing hops would cost a second pass over everything. Reads were not used, since a request can wait seconds
to be read during an incident.

**How much is read.** Three batches of each recording, then twice as many, until all are connected or have ended. Each keeps
the 4,096 byte positions with the lowest hashes, so both ends keep the same ones without talking. The cost is that a set with
a host that talks to nobody is decoded in full, once.

**When to move.** Moving a clock changes windows and digests, so recordings that are close are left alone, and `--input` gives
what a cluster gave. The limit was first the skew bound itself, then 1 s. It became 200 ms when that bound was halved.
At that size a slow network could pass for a wrong clock: one median over all samples lands on one direction's delay. The
estimate is now the midpoint of the two directions' medians.

`lab/fleet/offline_test.cc` sets one host 0.5 s and 5 s ahead and a day behind. The move is within 10 ms of the truth each time, and the
graphs are the same.

## Offsets and translated addresses

The offset comes from the median time between a write and the arrival of its last
byte, taken in both directions so that the network's delay cancels. `replay` makes the same moves. Closer clocks are left as recorded.

Behind address translation, the caller knows a traced server by another address. That address counts as traced too, for
60 s after a connection to it was seen from both ends in one window. Each host offers one connection to each of the first
16 servers that it calls in a window. A server that no traced host has answered for in that time cannot be told from an
untraced one, translated or not.
