# `replay` ignored an interrupt once all was queued

Found by the outside check of the collector. It ran for 29 s more and exited with 0.

**Cause.** All 40 s were queued at once, though the cluster takes only 10 s ahead, and no wait looked for a stop.

**Fix.** It queues at most 8 s ahead of the clock. After an interrupt every wait ends once the cluster has taken nothing for 5 s.

**Cost.** An interrupted replay gives up on a cluster that takes nothing for 5 s.

**Test.** The two tests of interrupts in `tests/test_replay.py`.
