# Graphs from a failed assignment were complete

**Found by** the outside check of whole systems. Behind a JVM's pause, Node.js had hundreds of streams in hand. 133 of 603 `complete` graphs had an impossible number of hops, up to 47.

**Cause.** Where calls are assigned together, the likeliest plan stood however poor it was. That process began in the backlog, so it learnt from its own mistakes.

**Fix, in part.** A request that had eight or more rivals is `unsplit` if few of its endpoint's last 32 made as many calls to each server, or if over a quarter of those were rare ones. 10 of 185 `complete` graphs there
still have a wrong number of hops, and the links are no better.

| Tried, for a process that is far behind | Wrong graphs flagged | Right graphs flagged |
|---|--:|--:|
| Flag every request with 256 rivals | 4,100 | 1,150 |
| Only if the plan also moved one of its calls | 2,400 | 50 |

Neither was kept: both rest on one starved run of `haproxy_busy`, and leave half of its wrong graphs `complete`.

**Cost.** A truly unusual request on a busy multiplexed server is incomplete. In the suite that is about 10 of 49,000 right graphs, and 300 wrong ones are flagged.

**Tests.** `Reassign.FlagsUnusualCallsAmongManyRivals`; `estates/pause_behind_streams`, which still fails.
