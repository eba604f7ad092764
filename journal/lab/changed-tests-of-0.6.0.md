# Tests that changed for 0.6.0

Two readers who wrote none of these changes compared the tests with 0.5.0's. Both are models, and both read the tests but did not run them.

The first read 1cf31ec2 to 10256832, and found 13 groups of eased tests. Its text is this file at d53be6a9.
The second read every change to an existing test from d53be6a9 to ef6ec63e, and went through the 13 groups again. It also judged [which bugs have no fix](../product/limits-confirmed.md).

## Still eased, worst first

| Test | What it no longer demands | State |
|---|---|---|
| `FullCluster` at three times capacity | That a spool of 96 KiB drops nothing. It has 256 | The product got worse. The old case is back as an expected failure, `Overload.FillsNoSmallSpoolWhileStitchersHaveRoom`, with a known issue |
| `Drills.AnswersStayFreshWhenASixthOfTheHostsReturn` | That final results catch up at all within its 100 s. That check came in f8110390, and 5357e55d replaced it with a goodput over 0.9 | Put back after this review, and it passes at 95 s. The bar of 60 s is still an expected failure |
| `scores.json`: `tasks_that_await_threads` | 2,405 right graphs with no doubt. It has 2,360 (eb0c19f8) | The price of putting a `LeftOnALoop` test back |
| `scores.json`: `plan_asyncio_leaves_a_task` | 940 such graphs. It has 860 | With the row above, 125 of 40,092. The plan allows 1% |
| `Routes.APersonWhoseNameIsACommonWord...` | That `/alice/cart` stays on the host under `--name-routes`. It now checks the default | The old case is an expected failure again, and a confirmed limit of that flag |
| `Kinds.AWriterNamesEachReader...` | That an earlier reader is named. The expected failure is gone | A confirmed limit |

Two changes came after the review. `Drills.AtThreeTimesCapacity...` has its limit of 10 s as an expected failure again, since the merged code gives 10.9 s. `Network.RefusesAnOversizedMessage...` goes by the new limit of 4,000 MiB.

## The 13 groups

"Ordered" means that the design asks for the new behaviour, and that the second reader holds the new test to be as strict about it.

| | Test | State |
|---|---|---|
| 1 | The witness's `accounts_for_events` and `loss_is_counted` | **Put back** (e0d858e5). Windows and supplements must equal the audit |
| 2 | The simulator on tight disks | The check of supplements is **put back** (31d22e89). Passing a silent host is **ordered**. The checker times that silence itself, and a refused host does not count as silent (accc35f8). The reference still takes its gaps from the product |
| 3 | `History.NoSealThatWasShown...`; the excuses of `identity_test.cc` | **Put back** (453fc228, be40db67) |
| 4 | `FullCluster`'s spool | **Still eased.** The design orders admission by what can be joined, but not that a load which lost nothing now drops events |
| 5 | Catching up in 10 s on a busy node | **Put back** (f8110390), less its demand that a busy node be slow |
| 6 | Two `SideJobs` | **Put back** as expected failures (7fca3484). A confirmed limit |
| | `Kinds`: pool, semaphore, earlier owner | **Put back**, and they pass (28d2139d) |
| | `Kinds`: last reader | **Still eased.** A confirmed limit |
| | `LeftOnALoop.ARequestThatSharesAnothersCall...` | **Put back** (eb0c19f8) |
| | `LeftOnALoop.TwoRequestsOfOnePoll...`, `Pipelines.RepliesHeldBack...` | **Ordered.** "No doubt" was the claim `complete`, and they deny that claim. The requests are `likely`, and can still be wrong |
| | `KeepsTheShares...` | **Put back** at two points, through the assembler (56fde6a8) |
| | `NewCallee`, for 403 | **Put back** (04b73205). For 401, 413 and 429, naming both is **ordered** |
| | `overflow_on_a_tmpfs`, `overflow_passes_disk` | **Put back** (903b75fc): the stitcher must run on. It waits until it is given more memory. The first no longer also watches until the replay ends |
| | `NewSpool`, `Newcomers.ThatAreCutOffAlone...` | **Ordered.** The error is demanded in that case alone, and the supplement must begin with the stream |
| | The drills watch final results | **Put back** (f8110390). Only the drill of vanished hosts follows stored ones, as **ordered** |
| | `four_neighbours` | **Put back** (28d2139d): under 10% misplaced in each request. Its author saw 0.5.0 fail it |
| 7 | A dead host's last moments | `open == 0` is **put back** (31d22e89). The witness excuses only a dead host's tail, still up to 2,000 events (e0d858e5). `--late` in `test_stored_traffic.py`, and the reference of `LateHosts`, are **ordered** by the parked slicer |
| 8 | `progress_test.cc` | The cases with default options are **put back** (f8110390). The wait of 90 s is **ordered** |
| 9 | Lost and unrevised previews | **Ordered.** Such a window must name what it lacks, and be exact once it is stored. The drills' calibration is **put back** to 0.03 (f8110390) |
| 10 | Enrolment, refused newcomers, `TurnedAway` | **Ordered:** names are labels. A stream must stay with its key, and no host may take another enrolled host's name |
| 11 | The corpus's scores | `python_fan_out` is **put back**. `plan_asyncio_leaves_a_task` is **still eased** |
| 12 | "Last seen at" | **Put back** (dca8035c). Every end is held to a fault's end |
| 13 | `ANodeThatIsSlow...` | **Put back** in two halves (31d22e89, f8110390) |
| | The residues' digests; `Recovery.OfEtcdSealsNothing...` | **Ordered:** their mechanisms are deleted. `History` demands that no shown seal changes |

## Other changes since d53be6a9

The second reader objected to these, and they were mended.

| Change | Mended by |
|---|---|
| The new check of silence took a refused host for a silent one, and kept its longest stall for good | accc35f8 |
| The nemesis gave every drain `delete_oldest`, so no seed tried the default | accc35f8: only on small disks |
| The known issue of `first_window_shows_too_many` was removed, though its seed passed before the change | The row is back. None of 600 seeds fails at d53be6a9, so nothing shows a fix |
| `Origins.AHostThatNeverSends...` passed because the simulated hosts now tell an address | A host that tells none is an expected failure |

These changed an input, and were accepted.

| Change | Why |
|---|---|
| The drills scale `checkpoint_bytes`, which makes a death cheaper | All other limits in bytes were scaled already. [Without it](../cluster/fresh-at-70.md) the figures are about the same, by their author |
| Tests of locks in `holders_test.cc` and `follow_test.cc` gained a runtime's word or MySQL's frames | Their old traces are those of the pool that must be no `lock`. So a real lock that nothing tells of is now only a `wait` |
| `AGrpcRequestWhoseDeadlinePasses...` gained the deadline | Its old input was a routine cancel. The collector now records the fact |
| `Collector.WaitsForNoSilentSeed...` became a test of the seal | It demanded a means. The new one denies the harm |
| `firewall_port_reuse` goes by its client's log | Requests that nginx refused had counted as wrong graphs. Their number has no bound |
| `unawaited_call` and `call_before_a_timer` were recorded again | Old recordings lack the timers' ages. The second now demands the right cause |
| Four tests of clones boot their clone anew | That keeps the hard case, in which it passes for a reboot |
| `every_alert_both_ways` adds spinning programs | A free core kept up with the load that was to swamp it |
| The witness accepts expired raw events after a filled disk, and compares windows that lack a host with `--late` | Only in its new rounds |
| A thread's first name, and a busy word among many users, no longer leave the host | Ordered by the rule on names |
| Tests of shedding and of the sample of blame are deleted | Their mechanisms are. The new tests demand equality |

## The gate still judges live timing

In `test_lock_is_named_while_it_is_still_held`, `collector/test_delays.py`, `estates/pause_behind_streams` and `estates/stray_calls`. That list came from a search, and may be short.

## Not checked

- That any test passes, or fails without its change. Recordings were not opened.
- About 260 names of 0.5.0's unit tests are gone, by renaming or deletion. Apart from the groups above they were not matched to replacements. Those of `Arrears`, `Pacer`, `Loads` and `Precedence` went with their classes.
- New test files, and known issues that were removed with no test to show them.

## A third reading

Another model read every change to an existing test, checker, grader and score from 98c48d61 to dc646ef3. It ran no test. `lab/grade`, the applications' truths, the witness and `tests/stored` did not change.

### Eased, worst first

| Test | What it no longer demands | State |
|---|---|---|
| `Origins.NoFinalResultContradicts...` | That it holds when the gateways tell no address. With that input 9 of 1,000 seeds fail, where none did | The product got worse, against the third promise. The change that did it turned a merely vague expected failure green, `AHostThatNeverSendsAndTellsNoAddress...`. Since undone: the input and the rule are back, and so is that expected failure |
| `graphs/ways_of_closing` | That a far TLS client which times out with no goodbye counts as failed. If it is marked, it now must not | The evidence is lacking, and late half-closes are no longer failures. But those time-outs were right, and were to raise an incident. It is an open bug. `verdicts/far_clients_time_out` now shows that a wave of them is a rise, though not of failures |
| The stories' clause `Between` | A moment, under two harmed requests a second. An interval will do, for a start too | A fair claim, but it alone removed about 11 of 28 faults. It allowed 20 harmed requests where the product uses 7, at any rate. **Partly put back** (66409a6a): 14, and at most 4 a second. But it now goes by the sparsest fault that is told |
| `scores.json` | 59 right graphs with no doubt, in seven cases | It has 10 fewer wrong ones. But 45 of the 59 are in five cases where none was caught |

### Changed, and accepted

| Change | Judgement |
|---|---|
| `FullCluster` | **Stricter:** 96 KiB are back at three times capacity, and twelve times may drop nothing. It gives up the backlog of 45 s at that load, unless memory is small |
| `virtual_sleep_is_a_limiter` | **Stricter:** 0.9 for 0.5. It was recorded again for a new event |
| `check_endings`, the dead standby, `ACalleeWhoseClock...`, `TheFirstGrpcStream...`, `PackedHop`, `Addresses`, the id of an endpoint, the framers' fuzzer | **Stricter** |
| `TheSizesOfAHandshake...`; `ARequestMayHaveTheSizeOfAnAlert`, now four `TwoBytes`; `SaysThatRequestsFailThough...` | **As strict,** in the ways that the first judgement of limits asked for |
| `puma_workers_linger` lost a busy thread | **As strict.** The scenario had a cause that its truth did not list. So its passing is no mend of the product |
| `test_cause_is_named` is now a recording of `redis_saves` | **As strict.** Its four scenarios must pass, with the same seed and grader. `go_throttled` has missed once since. Some shares rose by a rule for herds that rests on thresholds, and is marked as inferred |
| The simulator's checker starts again if graphs expire | **As strict:** it must still pass by the same deadline |
| Its reference gets the roster's gaps; the tangle's pinned sum | **As strict,** but both take the product's word for the new rule |
| The stories' clause `Ceased` checks one caller's calls | **As strict:** the sentence now names that caller |
| Two `NewSights` | **Stricter** |
| The applications' grader, and three sentences, for "But" | **As strict** |
| `stored_incident_changes`'s start, `amqp_heartbeats`, the order of OTLP's batches, the unknown protocol, `Trace::State`, the shipper's mock | **As strict** |
| The chart's tests look for services in place of pods, and the page's tests click in one step | **As strict** |

### Answers before and after

`why` was asked about the corpus's 42 verdicts and applications, by the build of 98c48d61 and by one of about 59afcdb3. Only its first line was compared. None changed its culprit's tier, and several shares rose. These say less, or say it less well.

| Case | Change |
|---|---|
| `certificate_expires`, `dead_callee_is_not_named` | They add that the caller "may also be failing by itself", as V13 asked. So does any outage in which no such request succeeds |
| `resolver_drops_queries` | Its start was right, and is now 2.5 s late. That is now a known issue, with an expected failure |
| `gitea` | It tells of p50 in place of p90, and has no start |
| `solr` | Its start is an interval of 12 s |

## Changed after the third reading

[The fourth reading](#a-fourth-reading) judges these.

| Test | Change |
|---|---|
| `Shipping.AMachineThatWasPaused...` | It was new, and failed on every seed: it allowed one batch before the first answer, but a collector gathers up to three into a call. It now counts from that call. The README's row covers those batches |
| `Drills.AnswersStayFreshWhenAStitcherDiesAndReturns` | Its expected failure passes, at 57.3 s of 60, so it is now a plain check |
| The stories' `Between` | Tightened from 20 harmed requests to 14, and to at most 4 a second |
| `test_the_next_collector_delivers_a_killed_ones_spool` | Eased: it no longer demands a seal in the spool. Its collector is stopped at once, and gets one only by luck |
| `test_a_list_whose_range_stops_inside...` | It waits for the cluster to store the incident, about 3 s. Run alone, it failed on earlier builds too |
| `go_to_services_and_back` | It waits for the new view before it clicks |
| `test_each_name_of_one_file...` | Its programs have listed words for names. Others are `*` until a search ends, as the manual says, which failed 1 run in 8 |

## A fourth reading

Another model read every change to an existing test, checker, grader and score from dc646ef3 to d363edf5. It ran no test. No corpus score fell, and no expected failure was added to an old test.

### Eased, worst first

| Test | What it no longer demands | State |
|---|---|---|
| The witness's round of jobs, which is new | That a job's wait is right within 20 ms, and that jobs in supplements are linked. Both checks failed, and were taken out | The first had no test left. **Partly put back** (2af757c8), at the 70 ms of its known issue. The second is an expected failure |
| Three tests of `Inbound` | That a far TLS client has failed on the evidence of one reset, or of a goodbye that lay unread. It now takes the count of resets | The old rules also failed clients that had their reply. But a time-out whose later resets are lost has no status now. It is an open bug |
| `Shipping.AMachineThatWasPaused...` | That the batches of the first call after a pause are adrift | Needed: nothing has shown the pause by then. `...ThoughNoStitcherAnswersForLong` now bounds that by a window |
| `test_the_next_collector_delivers...` | A seal in the spool | Needed: it came by luck |
| `test_a_list_whose_range_stops_inside...` | The incident's end at the first try. It waits up to 60 s | A wait is needed, since incidents are stored in the background. It takes about 3 s |
| `readers/long_retry_after` | Anything of the default number of connections | **Put back** (2af757c8) |

### Changed, and accepted

| Change | Judgement |
|---|---|
| `ways_of_closing` and `far_clients_time_out`, both recorded again for a new event | **Stricter:** every time-out must count as failed, and there is one more kind of client |
| `test_cause_is_named`, `test_a_rise_begins_with...`, the drill of a death | **Stricter:** expected failures became checks, on the same inputs |
| The stories' `Between`, and 26 more seeds; `plan_node_pauses`; `other_queue`; `OperationNames`; `Addresses`; `Why.FailsForLostResults...` | **Stricter** |
| `check_endings` | **As strict:** it demands the count of resets, in place of the round trip that is gone |
| The stories' truth counts no delay behind a cut time limit | **As strict.** The limit is two thirds of the work, and the delay begins after seven tenths, so no client waits for it. It removed 2 faults in 7,000 seeds |
| The Python services' truth, for a 16th call | **As strict:** its parent was wrong |
| The witness leaves links out of a request's hash | **As strict:** they were never stored, and `links_change_nothing` checks them |
| `ACalleeWhoseOverdueCall...` gives its gateway an address; `RunSeeds`; `RankOfExact`'s new argument; "stored without" and "too old" | **As strict** |
| `go_to_services_and_back`, `test_each_name_of_one_file...`, the guest's `doctor` | **As strict** |
| `SoDoesOneWhoseBatch...` is deleted | It was new, and passed without its rule |

### Rows that left the known issues

| Row | Judgement |
|---|---|
| The late date, `redis_saves`, the pause behind HTTP/2 | Closed. Their first recordings pass, the last by its author's word |
| A far client that says goodbye and reads on | Closed: the answer no longer claims a failure |
| A paused machine, a silent host's containers, NAT, Gitea's jobs, batches | Narrowed, each with a new test. What is left has a row |
| Java's gRPC | Still open, among the marked bugs. Its few unmarked graphs are in the README |
| Three faults on whole applications | Closed on new recordings. One of the two misleading answers had lost its recording, so only a unit test stands for it |
| Pages that disagree with each other or with `--help` | The manual was rewritten. Nothing shows that none is left |

Six bugs that only the journal had were given rows, and two unmarked errors about jobs went to the README.

### Answers before and after

A bare `why` was asked about the corpus's 43 verdicts and applications, by the build of 42c2e827 and by the release's. The applications were also asked as of their incidents' ends. Only first lines were compared. 37 of the 43 are the same, and none changed its culprit's tier.

| Case | Change |
|---|---|
| `solr` | **Vaguer** at the incident's end: its start is an interval of 9.5 s, where it was 5. Asked 2 s later it is 9.5 for 16. In both builds the interval ends 1.4 s before the fault began |
| `resolver_drops_queries`, `gitea` | They now have the right start. At its incident's end Gitea is told at the front, where it was told by a worker's queries |
| `far_clients_time_out` | It adds that the requests fail. On the older recording, which has no count of resets, both builds tell only the rise |
| `lent_reason`, `mediawiki` | Their shares rose by 2 and 7 points |
