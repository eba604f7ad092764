# Who is marked down, and who surveys

**Problem.** One sick stitcher cost sound ones their place. The planner went by its own word, and of two stitchers with a broken link it kept the lower id.
Each such change of members then had every stitcher ask all others what they hold, which fed the overload that had caused it.

All runs are real stitchers on loopback, one run each, on a 32-core machine whose load was 70 to 170.

| Fault | 0.3.0 | Now | The change that did it |
|---|---|---|---|
| One of 12 reaches only the watchers and etcd | 8 sound ones down, and the sick one up. The seal stopped, and answers were 7.6 s old | The sick one alone is down. Finals 1.4 s and answers 1.6 s old at most | Evict by the number of broken links |
| The planner of 32, under 1,000 light hosts, gets a quarter of the CPU that it used, or 5% of a core if that is more | 28 false downs in 40 s | None, in three runs | Two watchers must agree |
| One of 64 is killed | 248 messages about holdings for each stitcher in 10 s | 4 | The coordinator surveys once, and plans every node's repair |

## Options

| Option | Verdict |
|---|---|
| A planner that is late abstains | It already discounts time in which its timers stood still. But a starved one runs its timers on time and reads its sockets late, and cannot tell that from others' silence |
| Most members must agree | Only watchers hear everybody. Not tried |
| A second watcher must agree (chosen) | It tells of a silence after 0.6 s, so its word is there when the planner's second is up, and failover is no slower |
| Evict the lower or higher id | Either is wrong for some rank of the sick one |
| Evict the one with most broken links | The first link counts as broken alone, since links are probed in turn |
| Count the links in doubt too (chosen) | Right at five ranks of 12 in the simulator. A member that returns displaces nobody, since its links come back one by one |

A planner that is itself half cut cannot get most members' votes, and stopped the seal for good. Members now pass over one that is deaf to most.

## A wrong guess

The first version let a planner act alone when it heard no other watcher, for clusters of two. A planner that reads late misses both other watchers at times, and
then took itself for the last one. The scripted test passed with its one seed, and failed after an unrelated change moved the timing. Of 12 seeds, 4 marked up to six sound stitchers down.
Now a planner acts alone only if it hears no member at all, and none of 24 seeds fails.

## What is left

A starved planner also coordinates the join. Until it is [relieved](stragglers.md), about 5 s later, no window is joined: see there.

**Tests.** `SickNode.*`, and the faults `HalfCut` and `Straggle` among the random ones.
