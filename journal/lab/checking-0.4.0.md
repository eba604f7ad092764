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

## The check on ee36b0b8

[A later one](#the-last-check) says what became of the open findings. This one had 100 s of load a round (50 for `power` and `tls`): 18 runs and 335 faults. One mend of the join came after it, 04623fc2.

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

## The last check

The cluster changed again after 9f308f90, so we asked which promises each change could break.

| Change | At risk | Checked by |
|---|---|---|
| A move is prepared before it is made | 1 and 2: for a while a stream has more copies, and two slicers | The new round `moves`. It kills, wipes or cuts off stitchers just as one begins to drain or joins |
| Checkpoints are more frequent | 2, and the raw events that a deep audit needs | `deep_audit_agrees`, `raw_events_outlast_disks` and `power` |
| Repairs run in spare time and reuse work; a slow owner ends no era | 3: a provisional result could be sealed, or the seal could stand | `equals_a_clean_run` and `recovers`, in `stragglers`, `linkers` and `previews` |
| Origins come from what etcd keeps of hosts | 3, and previews while etcd is away | `previews_*`. In `moves` a tier is late while etcd is frozen and two stitchers die |
| Sums for `why --host` are kept | 3: a provisional sum could outlive its window | The new `host_verdicts_stay`, in `moves`. One run had 269 final answers to 116 questions, of which 95 were also answered provisionally. Eight are compared with `--input` |

It ran on 677eaf78, six rounds at a time at a load of 60 to 110: 26 runs and 507 faults. The rounds were as long as before, and the four that lack memory had 130 s.
No final window or request changed. In the 22 runs that reached their end, no event was lost or counted twice.

| Result | Rounds |
|---|---|
| Failed anew, on promise 5 | `crowd`, `throng`, `rush` and `cap`, seed 3101. With `--memory 64M` they peaked at 65.2, 64.8, 64.1 and 65.9 MB. `cap` on 9f308f90 peaked at 64.2, so the fault is older than these changes. [It was once 57](../cluster/stitcher-memory.md). Open |
| Failed as known | The same four did not settle, so their totals were not judged |
| Failed anew | `upgrade`, seed 1. One of 3,981 final requests, from 0.55 s before the old stitchers' end, differed from `--input`, though not in its id, latency or events. Its previews were right |
| Passed, with seed 4101 | All 18 rounds but those four, `moves` and `upgrade` among them |
| Passed, with the seeds that had failed | `thinning` 4001, `hosts` 4005 and `plague` 4001. In the two plagues answers were 12 and 6.5 s old at p99. The machine was less busy than before, so that issue stays listed |

The history had only that request's hash, we had deleted the data folders, and 18 short upgrades did not show it again. The round now records such a request whole.
A take-over from each of 1,020 checkpoints of 0.3.0 then showed a fault of that sort in 96: a sleep that began before the checkpoint was not taken for idleness. ac57a2a2 mends that. In 2 a carried hop is still `ambiguous` too, which is open.
On b8626fea, which has that mend and one more of the join (d57233d0), `upgrade` 1, `previews` 4101 and `moves` 4101 passed. One pass of `upgrade` says little, since the checkpoint differs from run to run.

The new round was wrong twice. It took for a crash a stitcher's refusal to start on a folder that was drained while it was down. And its reader of verdicts had no thread, so the check passed on nothing. A round with no final verdict now fails.
`power` did not start at first, for want of `xfsprogs`.

### Tests that changed from 9f308f90 to b8626fea

docs/promises.md did not change. The advice on load went from 45% busy, or 55% with zones, to under 40%, as measured.

| Change | Weaker? |
|---|---|
| `AStarvedNodeShedsToTheFollowersOfItsStreams` no longer had final results lag (3f633210) | Yes, without reason. It was put back |
| `WhileFinalResultsLag*` wants a move at a slowness of 1.7, in place of 1.3 (3f633210) | Yes, with reason: that threshold was deleted, since streams moved on noise. The test does not cover what replaced it in the planner |
| `SlicingQueue.IsStrained*` went (ec36c0f6) | With its code. Two tests of `CatchingUp` cover the new pacing |
| The witness compares only the figures of a thinned verdict | Yes, with reason: its note says that the blame has expired. We added `rise_ns` to them |
| `node_fan_out` scores 1,976 `complete` in place of 1,989, and `node_varies_its_calls_traced` one less (713313ed) | A trade, which the commit does not mention: three others gain 83, and no `exact` falls |
| `sqlite_is_busy` wants `lock` in place of `sleep`, and `APreparedStatement*` the verb `prepare` | No. Both are as the manual has it |
| `ComparesNoSumWithItself` wants the right figures in place of a refusal. `Noise` allows no alarm in place of ten. `LateHosts` compares each request | Stricter |
| `AmongStrangers*`, `TheWindowsInWhichACallerReturns*`, `Carry` and `two_neighbours` follow changed interfaces or names | No. The deleted rules of linking and detection took no test with them |
