# Running sums for deep queues

## The problem

A wait of over 128 spans behind one thread was looked at in 128 instants. An instant in a wait for a CPU went to the thread that had the CPU last, which is mostly a brief one.
A comparison with a walk of every span showed it: on an overloaded nginx, one request's time was off by up to 63 points.

## Method

Five workloads of `lab.bench` were recorded for 8 s with all their servers on one CPU of a 2.1 GHz Xeon VM, at a load of about 100 from other work. One request in eight was compared by `stitch requests --json`.
The reference is the same build with `AddQueued` calling `WalkQueued` at once. Times are of `stitch-lab slice`, with the builds running at once on one CPU. The compiler's profile was older than the new code.

## Options

| Points off the full walk, by the holder's process: p50, p99 | nginx | Redis | PostgreSQL | HAProxy |
|---|--:|--:|--:|--:|
| 128 instants | 0, 48 | 0, 24 | 5.4, 88 | 2.1, 23 |
| Running sums | 0, 0.0 | 0, 0.0 | 0, 84 | 0, 19 |
| And the two fixes below | | | 0, 3.5 | 0, 10 |

| The slicer's time, against 128 instants | nginx | Redis | PostgreSQL | HAProxy | gRPC |
|---|--:|--:|--:|--:|--:|
| A walk of every span | 1.43 | 1.85 | 2.58 | 2.43 | 1.00 |
| Running sums | 1.10 to 1.14 | 0.97 | 0.91 | 2.19 | 1.00 |
| And crowds | | | | 1.43 | |

The sums are sparse: each owner has a list of marks, one for each block of 16 spans in which it had time. A first prototype kept a dense row for each cut, which needs threads folded into groups to stay narrow.
Samples and leads are columns too, so a wait has the stacks of just its own time. A block is explained by the rules that a hop would use, so no rule is written twice.

They are part of the slicer's state, and so of checkpoints. They cannot be a cache: a block that is explained later meets other history, since holders' timelines are summed and forgotten.

## Why PostgreSQL and HAProxy differed

An earlier study found both methods 75 and 33 points off the full walk there, and could not say why. In both cases the full walk was no better.

- **PostgreSQL.** A worker's 700 waits for its database share one lead, and the join explains them all by that one write's trail. The lead was "the latest, unless an earlier one is twice as long", which depends on the order and grouping of the waits.
  One choice had a trail and gave 2.1 s to PostgreSQL. The other had none and left them with Java. It is now the latest of the longest to a power of two, which is the same in any grouping. One write still stands for all, and is marked `inferred`.
- **HAProxy.** Python's thread for each connection put over 1,024 holders in one wait. The table of a path's sums was then full, and the rest became `unknown`: 22% of one request. Now they only lose their holder.

We had guessed that the limit of 1,024 followed holders was the cause. Lifting it changed nothing.

## Crowds

An exact path through such a crowd names its 256 heaviest threads, and left a quarter of the time to nobody. 128 instants had at least named the processes.
So where a thread's sums have over 128 columns, a thread that took the CPU for under 1/256 of a wait also stands for others of its process, until it has that much. Kinds and processes stay exact, and 1% had no holder.
Processes of one thread are grouped by name, as a build's compilers are. Paths are still wider than before, which is what HAProxy pays for.

## Tests

`running_sums_test.cc` compares each of 600 requests with a count of every span, and restores from a checkpoint before every batch.
