# Naming each event's owner

The ledger shows by counts and checksums that no event is lost or booked twice. The deep audit must also list
each event's owner. But the slicer is fast because it never lists events: a hop carries a count and one sum.

| Option | Why not |
|---|---|
| Keep index ranges in every hop | Threads interleave, so a hop is many short runs. Every user would pay, in bytes and time, for a rare check |
| A second slicer that keeps lists | It would check itself and not the product, and each rule would stand twice |
| Recover a set from its sum, with chosen weights | One run gives 64 bits a hop, so it takes dozens of runs, and cannot tell the unmatched reasons apart |

What was built watches the real slicer's additions. `Tally::operator+=` calls a thread-local watcher if there is
one, and the audit notes which two sums made each sum. A hop's checksum then unfolds into single events, and
into runs of one thread's [quiet events](../slicer/quiet-events.md), which the slicer takes whole; those are found by walking that
thread's events until the running sum matches. An event that nobody holds, or two do, shows as such.

The product pays one untaken branch for each addition. Five runs each of `audit --input` on 180 M events took
7.6 to 9.6 s of CPU with it and 7.7 to 11.6 s without, on a machine too busy to show a difference. The audit
takes about 2 us an event, in the command and not in a stitcher.

The first version called a hop that no graph held `unclaimed`, so it would have passed with every graph
missing. That came to light in writing the test for it. Each window's graphs must now add up to its ledger.

## Missing batches are not wrong results

After two lost disks the audit printed FAILED for results that were whole. It noticed only a missing start, and took
a stream with a hole, a lost tail or no batch at all for complete. Now a stream that has not ended must reach the seal
or the end of the margin, and each host of the range's graphs must have some batch. If not, and all that differs could
come from that, there is an error and no verdict. An event with two owners, or graphs that differ from their ledger,
still fail, since no missing batch can cause those.

That left two wrong answers. With `--host`, missing batches that held no request's hop changed nothing that was compared, so
the audit passed a part of the events as all of them. And a stream whose two disks were both gone left no sign of itself: if its host
had another stream or no hop, the whole audit failed on the ledger, or one of that host passed. Now missing batches are an error even if all
else agrees, and every stitcher names the open and lately ended tenures from memory.

Spent batches [get a second copy again](../bugs/cluster/spent-batches-not-copied.md) after a lost disk.
