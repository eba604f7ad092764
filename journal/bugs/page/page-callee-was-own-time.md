# The map of tiers gave a caller the time of a callee with no hop

Found by the outside check of the readers. While a slow database's collector was late, the map said that its caller had 55 ms of its own, and painted it red. The caller needed 0.9 ms.

**Cause.** Each row but `network` counted as the own time of its route's last tier. That included `external`, and `unknown` with a peer, which are waits for a callee.

**Fix.** Those go to two boxes of their own, `(untraced)` and `(unseen)`, where the red path then ends. In a hang, whose requests have no rows yet, that path takes any route to the cause's tier.

**Cost.** None.

**Test.** `test_a_wait_for_a_callee_with_no_hop_is_not_the_callers_own_time`.
