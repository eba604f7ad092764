# Storing results: eras and surveys

A final window is spread over as many pieces as there are stitchers, twice. Its answer may never change, pieces of a
failed attempt may never be read, and a wiped disk may never pass for an empty window. etcd sees one write every 500 ms
and should stay small for weeks.

## What the seal records

Three designs were compared on paper.

- **The holders of each piece, in etcd.** Every repair and drain is then a compare-and-swap, and the record can name a
  copy that a rolled-back disk no longer has. Readers would need a check of what is really there anyway.
- **Nothing: each block names the attempt before it.** A node that was down for a seal cannot tell whether its last
  block counts without finding the next one elsewhere.
- **Only what exists: a list of eras.** An era is one unbroken chain of partitions. Nodes say what they hold when asked.

The third was built. Every step writes a block even when it is empty, so a reader proves an answer complete by covering
each partition of each era. "Unknown, never absent" then needs no code of its own, and repair, draining and a failing
disk are all the same thing: a survey shows a window with too few holders. It costs a query one more round trip.

The price is a limit of 1,024 eras, beyond which the oldest expire. At first every change of members began an era, so a
stitcher in a crash loop would have erased weeks of history within an hour. A chain now outlives changes that do not
touch its own nodes, and takes a newcomer only after 20 quiet seconds: ten crashes cost at most four eras. A coordinator
in a crash loop still has that effect. Moving old eras out of the seal into a stored series would end it.

## Wrong guesses

- **That it did not matter which holder merged what.** Merging summaries folds light causes, so it is not associative.
  Roll-ups were made canonical from the start, but a series split between two holders was simply added up, as too rare to
  matter. The simulation found two stitchers that disagreed once in 4,000 seeds, after disk errors. The reader now
  rebuilds the same tree across holders.
- **That a slow scrub was enough.** The real-process rig flipped bits on a stopped node, waited until the status said
  that nothing was being repaired, and wiped another node 13 s later. Final results were lost. The simulation had avoided
  that order on purpose. A restarted node now reads everything once before the status clears.
- **That waiting for a lost residue was the safe choice.** It stops sealing for ever, on a single node after one flipped
  bit. The cluster now goes on after 30 s with every member healthy, and the audit shows the hole.
- **Provisional results in memory.** Ten minutes of summaries are not flat memory. They go unsynced through the same
  store and roll-ups, and are usually deleted before the kernel writes them.
- **That any failure should double the timeouts.** They double so that a very large step can finish. Quick failures from
  a full disk raised them to 144 s, and one lost message then stopped sealing for that long: 3 seeds in 10,000.
- **That gathering would be the cost of `why`.** Over fifteen minutes, about half of the answering node's time went to
  the `std::map` nodes of 2,800 histograms. With flat maps its CPU per question fell from 62 to 15 ms, though on a machine
  that was also less busy.
- **That large steps were what doubles a small node's memory while a backlog drains.** Steps of 5 MB in place of 12 took
  the peak from about 137 to 117 MB, against 63 without a lag, so they were left at 12.

## Pace, copies and reads

Every live stitcher runs one partition of the [join](../../docs/design/join.md). The first of them also paces the steps and moves the
seal; no hop or graph passes through it. In a healthy cluster a window is final about a second after its end.

Backlogs are sliced and joined on threads of low priority. They also pause while the newest answer is
getting old, but never so long that a backlog grows.

Nothing records which stitcher has which results. Each one says what it holds when asked, and the seal says what must
exist. If no stitcher that answers holds a part of a final window, the question fails with `unknown`. It never gets a smaller answer.

| Event | What happens |
|---|---|
| A stitcher dies or is wiped | The others copy what it held, using at most half of a link |
| It returns | Its old copies count again. The surplus goes when it expires |
| It drains | It stays until all that it holds has two copies elsewhere |
| Its disk is full or fails | New results go to the next stitcher in turn |
| A checksum fails | That window is read from the other copy, and copied back |
| It restarts | It reads all its results once, using at most half of its disk's time, and afterwards 256 KB a second |

Any stitcher answers. It asks the others what they hold, reads one copy of each partition, and merges in a fixed
order, so a final answer is the same bytes on every stitcher. Summaries and the windows' heads are rolled up over 4 s, 32 s,
4 min, 34 min and 4.5 h, so fifteen minutes take a few dozen reads on each. [Performance](../../docs/performance.md) has the times.

The first question about results that are over an hour old also reads the tables of their files, up to 1,024 small reads a file.
