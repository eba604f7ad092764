# Shares move along edges

This replaces the rules of [why.md](why.md) on chains, aftermaths and hangs.

## The problem

The first `why` had no record of who held a queue up. It gave the queue to whatever had risen under that tier, and then folded small
rises nearby into the first cause. The lab rewarded that, since a sole injected cause had a true share of 100%. A review built five inputs
that it got wrong: a queue given to a shard that it never calls, a queue given to a lock that one request met, a 62% cause shown as 100%, one shard's
usual lock subtracted from another's, and a lock on an unconnected host that replaced the verdict. All five are now unit tests.

## What was built

The join now puts an occupant's own path in place of a long wait. A summary row keeps the last owner of that chain, the request's own wait, and the last queue on the way.
A lock on the way takes the row, with a note of where its holder led. Keeping the whole chain would make nearly every row unique.

| Option | Result |
|---|---|
| Delete the rules and follow nothing | Of 36 recorded incidents, three with a pool upstream of the cause were wrong: 59% "queue" for a lock, 96% for a slow disk |
| Give every followed wait to its end | Dropped on paper. In a pool that is too small the occupants do ordinary work, so the verdict would be the CPU or the database |
| Give only the part beyond ordinary work | Right for a stall. But work that is 60% slower can saturate a pool, and the queue would then still be first |
| That, and the pool's backlog once the excess is a quarter of its wait | Chosen. With the join's edges, 117 of 131 recorded incidents were right, 3 more had the cause and not its share, 6 were vague, 2 silent and 3 wrong, on a machine at a load of 40 to 170 |

A wrong guess: that a pool is known by its host. Light rows lose their host when a summary is folded, and the ordinary work is exactly the light part. It then formed a pool
of its own with no excess, and a lock got 78%. Nameless time now rejoins the named pools of its tier.

Whether a lock or what its holder waits for is the headline cannot be read from the edge. A batch session that sleeps in a transaction and a request
that holds a lock across a slow query look alike. The requests' own time there tells them apart, so the lock gives way only where that tripled.

## Hangs

Open hops are not joined. Joining them would have meant censored roots all through the join. Instead each open wait in a summary keeps the six least hashes of the connections that
it arrived on and awaits. The least of a caller's are likely the least of its callee's, so the samples meet, and the cost is bounded.

Two things failed on real recordings. A backlog of 3 s at a recording's end looked like a hang whose chain ended in a queue, so a hang now counts only if no request as slow has come
through, unless it ends in a lock. And requests that were cut off in a stuck queue have no wake to follow, so they take the chain of the hops that are stuck there.

## Functions

The innermost own function that rose was first named. On a Go service that gave `main.burn`, a helper, where the new code was its caller `main.validateIBAN`. The caller is now named if
the helper has other callers, or if the baseline's samples have the code around the caller and never the caller. The sentence gives both.

## Cost

Adding a five-hop request to a summary, the best of 500 rounds on a busy machine, in ns:

| | First version | Now | The new index |
|---|--:|--:|--:|
| 6 hosts | 772 | 648 | 41 |
| 600 hosts | 1,186 | 1,173 | 68 |

The first draft took 1,035 and 1,757 where the first version, in the same minute, took 1,009 and 1,413. It got that back by summing neighbouring steps of one owner, finding a route's sums by number, and hashing a new row's names once.
Eight endpoints make a piece's summary five to seven times as large (24 KB for 1,500 requests), and add about 250 ns a request to its encoding. Coarser bands would shrink it, but blur a small rise.
