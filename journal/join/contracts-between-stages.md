# What passes between the stages

These choices were made on paper before any stage existed. Later entries measure them.

## Hops carry their own names

A hop could name its host, threads and locks by number, with a dictionary for each stream. That
saves about 40 bytes a hop, but every result would then depend on dictionaries that must be
replicated, kept for as long as any graph, and consulted by every query. With names inline a hop is
opaque bytes that can be routed, stored and read alone. Compression takes back most of the size.

## A hop is filed by its end

The starting design filed a hop in the window in which it was known to be closed, and a request in
the latest window of any of its hops. A hop closes some time after its last write, by an amount that
depends on its connection's next use, so a callee could be filed well after its caller. Filing by
the end, and holding each window back 150 ms, gives the order that users expect: a callee ends
before its caller, and a request is in the window in which it was answered.

## Partitions are a cache

The join's partitions hold nothing that cannot be fetched again, and only the small residue of
unsettled hops is stored with a seal. Any failure is then handled in one way: drop them all and
rebuild. The same goes for sliced hops, which the starting design wrote to two disks as they were
made. They follow from the log, which is on two disks already, so they reach a disk only if their
window is still unsealed at the next checkpoint.

## Windows of 500 ms

An answer must include a request 2 s after its end. A batch (100 ms), its acknowledgement, the
hold (150 ms) and the join leave about 1.2 s, so windows of 1 s have no slack on slow links. At
250 ms the all-to-all messages of the join double again for no gain that a user could see.
