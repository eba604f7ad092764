# What each rule earns, and why the slicer did not shrink

## The problem

The slicer was to be smaller and no slower than at 0.3.0. It had 19,673 lines against 15,526, and we believed that recorded facts had left many old rules with nothing to do.

## Method

A script wrapped each `if` and each function that returns nothing, a truth value or a pointer in a switch, which gave 2,419 switches in one build. Storage and upkeep were left out, and constants were not varied.
Each was thrown in turn for the unit tests that reach it. Those that no test missed were replayed on the recordings that reach them most: the corpus, the suite, some of it again with `--kernel-only`, and 89 runs again with the collector's links ignored.

| Switches | All | A unit test fails | Replayed | Reached by nothing |
|---|--:|--:|--:|--:|
| Functions | 731 | 608 | 123 | 2 |
| Conditions | 1,688 | 886 | 760 | 92 |

**The belief was wrong.** Five switches of functions in six fail a unit test, and most of the rest lose graphs on some server, bound memory or guard a proof. What nothing reaches is nearly all guards.
The facts replaced no rule, since each rule still serves programs that the collector cannot read.

A small sample misleads. Looking ahead for the collector's link seemed worth 20 doubts on the runs that reach it most, and was worth 13,191 on 68.

## What went

| Deleted | Without it |
|---|---|
| `ShareBatch` | The same output: the model does its work |
| `NoteListening`, a helper's relay of results, the size expected of an unseen call | The same output |
| A helper's new call joins its last, if that is out | 71 fewer wrong hops behind Netty's client |
| Two guards, in `CheckOrderOfStarts` and `RestoreInput` | 21 and 161 fewer |
| The carry's mirror of 15 structs, with a copy each way | The same tags, in about 400 fewer lines |

The carry's readers now fill the slicer's own structs. The layouts of versions 4 to 8 stay frozen, but a field that is deleted must become a `Skip` there. The first try left a thread's inputs out of its list,
and only the stored archive noticed. A unit test now does.

## What stayed

| Tried | Result |
|---|---|
| No `LeaveSetUps` | 446 fewer wrong hops, nearly all where links were ignored, but 14 more in `asyncio_fan_out` as it is recorded |
| The planner deals in one round, not two (214cd85f) | A sixth less of its time, for 17 more wrong hops in 210,000 and a point of doubts behind the JDK's client |
| It offers a call to 4 neighbours, not 12 | No gain beyond the noise, and up to 3 points of doubts |
| It remembers each plan's cost, and weighs a rival only once | The same output, and no gain |
| It deals nothing, or nothing of a request, while no step is surprising | 8 to 19% less time, for up to 1,070 more wrong hops |

## Where it stands

Lines of `src/analysis/slice`, less its tests, with blanks and comments:

| | 0.3.0 | Before | After |
|---|--:|--:|--:|
| Readers of old checkpoints | 552 | 386 | 343 |
| The carry | | 809 | 455 |
| Files for new features alone: DNS, the collector's links, pools, collections, file locks and the like | | 1,091 | 1,193 |
| The rest | 14,974 | 17,387 | 17,714 |
| All | 15,526 | 19,673 | 19,705 |

New causes and mended links added as much meanwhile as was deleted. To reach the aim, features or mended bugs would have to go.

Nor is it as fast everywhere. Twelve runs of the suite were recorded with 0.3.0, and both builds sliced each at the same time on one CPU of a busy machine, three times. The compiler's profile was older than the code.

| Runs | CPU time, against 0.3.0 |
|---|---|
| Nine, with threads, Go, Java, proxies and plain Node.js | 0.8 to 1.2 |
| `python_grpc_streams` | 1.2 to 1.3 |
| `asyncio_sequential` | 1.4 to 1.6 |
| `http2_streams` | 1.5 to 1.7 |

In the last two, the planner is a quarter and a half of the time. Those recordings lack the collector's links.
