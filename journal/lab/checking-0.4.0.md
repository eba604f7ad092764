# Checking 0.4.0 from outside

The manual had just been rewritten, `lab/witness` had moved onto the common rig, and the join's driver and the balancer were still changing.
The check was made from the manual alone, without reading the product's source. The machine had a load of 30 to 150 on 32 cores, so no age here is a benchmark, and the manual's "under 3 s" for a takeover was not judged.

## What is promised, and what checks it

| Promise | Checks |
|---|---|
| An acknowledged batch survives, and counts once | `counts_once`, `counters_never_fall`, `raw_events_outlast_disks`, and the new `traced_requests_count_once` |
| Every event has one owner | `accounts_for_events`, `deep_audit_agrees` |
| Provisional until every host has passed, and then unchanged and alike on every stitcher | `final_*`, `equals_a_clean_run`, `lists_agree`, `short_cuts_agree` |
| Blame adds up | `blame_adds_up` |
| Loss is counted, and memory is capped | `loss_is_counted`, `shedding_is_counted`, `memory_is_bounded` |
| A zone may be lost while `status` says so, and a second disk once it is not `repairing` | The new rounds `zones` and `stragglers`, with `goes_on` in the first |
| A dead host is waited for until the limit, and its callees are not users' requests | `churn`, the new `plague`, and `previews_*` |
| Answers say when results have expired or been thinned; counts, percentiles and incidents stay | The new `thinning`, `derived_answers_stay` and `thinning_keeps_counts` |
| An upgrade changes no final window or request | `upgrade` |

Before, no round had zones, a stuttering stitcher, hundreds of deaths or thinning. None asked twice for `stacks`, `services` or `profile`, or compared real traced requests with their client's own count.

## What it found

In no run was an event lost or counted twice, and no final window or request changed.

| Finding | Round, seed, commit | Outcome |
|---|---|---|
| With a stitcher that ran a tenth of the time, a new cluster previewed 304 and 330 requests from outside where 168 and 187 were made | `stragglers`, 4001, a3997138 | Mended in 88b8da68. That seed and the later ones passed |
| `why` said that the gateways were "down, out of reach or no longer traced" while they served. The join had skipped ahead, so every request was of unknown origin | `plague`, 4001, 2afb6cea | Mended in ec0e4ac3. It had shown in 1 run of 3, and did not in 2 after |
| A final `profile`'s `gain_ns` rose by up to 17% when graphs expired, with no note | `thinning` and `overload`, 4001, a3997138 | Mended in c3ee4117: it has a note |
| A final `why` of 5 s had 24 requests, and 203 once thinned. It compared one step of 32 s with itself, and found no rise | `thinning`, 4001, a3997138 | That comparison is refused since 5bec7710. Other thinned verdicts still give the asked bounds with a step's figures. Open |
| Provisional windows had 1 to 4 requests too many, of about 500 | `plague`, 2 runs of 5 | Open |
| After an upgrade, the first preview after a restart had up to 65 requests that were not made. It was known within seconds of the upgrade, and also showed 36 and 48 s after it | `upgrade`, both runs of seed 1, and no other seed | Open |
| With 248 of 496 hosts dying in 100 s and about 20 faults, answers were 27 to 87 s old at p99. `why` then had no result or a vague cause, and said what it lacked | `plague`, every run | Open |
| The same load with no fault, on four stitchers that shared one scheduling group at a load of 120: the seal stood for 65 s, and live stitchers were marked down | Once, a3997138 | a1658f9f gives a busy join more time. Not run again |
| A cluster that is short of memory did not settle | `cap`, 4001, 4185c052 | Known. `crowd`, `throng` and `rush` were not run |

`plague` does not judge ages, since it takes every stitcher down at times. It does judge the cause, and so it fails.

The checker was wrong once: it waited for a seal by asking only the stitcher that it had just wiped. It now asks the first that answers.

## The last check

It ran on ee36b0b8, with 100 s of load a round (50 for `power` and `tls`): 18 runs and 335 faults. One mend of the join came after it, 04623fc2.

| Result | Rounds |
|---|---|
| Passed, with seed 4005 | `replay`, `live`, `one_disk`, `overload`, `power`, `tls`, `lists`, `clocks`, `churn`, `previews`, `linkers`, `zones`, `stragglers`, `upgrade` |
| Failed as above, with the seeds that had failed before | `plague` on the cause, `thinning` on thinned verdicts, and `upgrade` with seed 1 on a preview |
| Failed anew | `hosts`, seed 4005. A final `why` about 5 s with no request, which ended as the cluster's results began, gave other bounds for its range 2 s later. Its sentence and counts were the same. Open |

## Skipping a release

Since a7462039 only lone stitchers' archives test the folders of 0.1.0 and 0.2.0. So a cluster of three of each was upgraded to 4185c052 once, under two traced tiers.
The old collectors were refused and spooled, and new ones took their spools. The clients made 12,476 and 12,654 requests, and just as many became final, each with both hops. No older final window or request changed.

## What the rewrite did to the promises

| In 0.3.0 | In the rewrite | Outcome |
|---|---|---|
| A stitcher may lack the last seal only if it misses etcd and some members | If it has just lost etcd | Restored in ee36b0b8 |
| Nothing is sealed ahead of the cluster's clock; audits do not catch forgeries; a collector that is newer than its stitchers spools | Dropped | The same |
| A deep audit that cannot check the time before an upgrade says so; a returning host's requests are whole after about a second | Dropped | The first still holds. The second was not checked |
| Nothing else that an earlier release sealed changes | Only windows and requests | Stands. 6 ms of 125 s [move in `stacks`](upgrade-check.md), and the changelog now says so |

## Tests that changed

Every change to an existing test, check or score from c7a2a376 to ee36b0b8 was read. The move to `tests/live` lost no script or test.

| Change | Weaker? |
|---|---|
| `deep_audit_agrees` excuses a refusal around an upgrade (0b3787af) | Yes, with reason. 0.3.0's manual allows it. Only pieces of 2 s are excused, and five doctored histories still fail. Any piece before the seam may be refused, however early |
| The two firewall scripts allowed any number of wrong graphs that have a rival, in place of none and 5% (51c3dfe8) | Yes, and no failure of the first was given as a reason. Both limits were put back in 28c6824a, beside the new rule |
| Three tests of `Losses` went, and the live upgrade and some scripts start from 0.3.0 (a7462039) | Yes, with reason: older collectors are refused, and a test shows that. See above for the gap that it leaves |
| `ThePipeWritesThatAnotherThreadMayHavePassedAreUnsure` has a switch added to its input (da48b20c) | A little, with reason. A gap in time alone no longer makes a write sure, so the test no longer asks for that. It now also demands doubt after a stall 2,500 times as long |
| `tasks_that_await_threads` scores 2,335 `complete` in place of 2,408 (8b726fcd) | A trade: the 26 falsely complete graphs are gone, and 47 right ones are doubted |
| Waits in `test_frames.py` are shorter, and the arm64 cluster has three stitchers | No |
