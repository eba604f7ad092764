# The outside checks of 0.6.0

[The last check](#the-last-check) follows the first.

A checker that wrote none of the product ran it on real processes, once the new join had landed. The build was d53be6a9, and later 433ed234. The machine had a load of 60 to 130 on 32 cores, so no age was judged. Jobs do not exist yet.

No acknowledged event was lost or counted twice, and no stored or final window changed. Five faults of the product were found.

## Finds

| What | Figure | Script |
|---|---|---|
| A traced callee that stays silent passes for an untraced one. Requests are stored as `complete`, without its hops and with `external` time | 644 of 932, from 100 s after it fell silent. For a middle tier it began after an hour | `clusters/silent_callee_turns_external` |
| The callees of a host that dies in its first window are stored as requests from outside, for as long as it goes on calling | 104 of 2,359. In `plague`, 1,081 | `clusters/dead_callers_invent_requests` |
| A stored incident is replaced if etcd is lost while any one stitcher restarts, though the others still have it. Just after a restart, its line is worked out anew | Its baseline moved by 27 s | `clusters/stored_incident_changes` |
| Between the passing of a silent host and the storing of its windows, previews lack it and name nobody | For 0.3 to 3 s. One read 0 requests of 58 | `clusters/passed_host_is_unnamed` |
| A stitcher does not start on a full XFS, since it cannot create its overflow file | Every time | `disks/restart_on_a_full_xfs` |

The checker first blamed the second on every dead host's last half second. The clients' addresses showed that all came from one host.

One more is a gap in the manual. A file system that was full for 10 s cost raw events within `--keep-events`, whose results were stored. The witness allows that.

## The promises

The five headings of docs/promises.md are those of 0.5.0, word for word. Their conditions differ.

| Promise | Change |
|---|---|
| 3 | **Weaker.** Only a host that never came or was given up could be late. Now "any host" can, and the page does not say when a window may be stored without one. Operations does: only after silence |
| 3 | **Weaker, by design.** After a cut of 90 s to 15 minutes, final windows were whole. Now they lack that host for good. A dead host's last half second leaves the windows too |
| 5 | **Weaker in one way.** A stitcher may now stop when its work fits neither limit. In return `--disk` holds |
| 3 | Stronger: a window's requests are fixed once it is stored, and no timer makes it final by default |
| 1, 3 | Stale: stitchers rebuild an etcd that has lost a write, and do not stop. A stored incident is not worked out when you ask |

Beside them, the manual makes these new promises. Each now has a check.

| Promise | Check | Result |
|---|---|---|
| A stored window's requests and digest never change | `stored_never_changes` | Held |
| Only silence passes a host, and only after the wait. Its windows name it | `stored_waits_for_hosts`, `only_silence_passes` | Held |
| A preview names the hosts that it lacks, and counts exactly for the others | `previews_name_what_they_lack`, `previews_count_exactly` | Broken as above, and in a new cluster's first seconds. Exact in 325 answers about 31 windows of over 500 requests, which are sampled |
| Counters follow stored windows, and keep nothing of a preview | `counters_follow_stored` | Held |
| Exports go on after a death, and have every stored request and no other | `exports_follow_stored` | Held, also when the follower was killed |
| With `--late`, each request is whole and counts once | `supplements_make_whole`, `traced_requests_count_once` | Held |
| Split requests are marked | `split_requests_are_marked` | Held in cuts of up to 45 s. Broken in longer ones, as above |
| Windows and supplements add up to what was acknowledged and lost | `accounts_for_events`, `loss_is_counted` | Held |

## The witness

- One late event had turned two equalities into "at most". They are exact again, by the audit's `in_supplements`. That count is the product's own, so each supplement must also be of a host that the witness froze or ended.
- Its client excused 2,000 late events for each death, of any host. Now only a dead host's own tail is excused.
- It knew nothing of `stored`, and never froze a host for longer than the wait. The rounds `absences`, `amnesia`, `full` and `samples` are new.
- Shed hops are no longer excused.
- It still does not test whether a graph is right. Its counters are compared in sum, not by endpoint.

## Rounds

| Round | Seeds | Faults | Events | Result |
|---|---|--:|--:|---|
| `absences` | 6301 to 6303 | 38 | 7.8 M | Two had previews that name nobody. The first also froze a host before it had served, which is a known issue |
| `amnesia` | 6301, 6303 | 48 | 5.1 M | One had previews that name nobody |
| `full` | 6301 | 24 | 5.2 M | A stitcher did not start |
| `plague` | 6304 | 13 | 21.8 M | Invented requests. Three of 16 verdicts had no cause, and said what they lacked, which is a known issue |
| `hosts`, `previews` | 6302 | 41 | 28.8 M | Passed |
| `churn` | 6303 | 13 | 5.7 M | Passed |
| `overload`, `thinning`, `live` | 6304 | 66 | 36.8 M | Passed |
| `zones`, `linkers`, `moves` | 6304 | 42 | 11.0 M | Passed |
| `samples` | 6305 | 11 | 5.9 M | Passed |
| `power` | 6304 | 12 | 47.3 M | Passed |
| `stragglers` | 6304 | 11 | 6.7 M | One answer had the cluster's first two windows as all of unknown origin, which is a known issue |

The first runs of `absences` and `amnesia`, and that of `thinning`, were judged again after the checker's own mistakes were mended. `upgrade`, `tls`, `clocks`, `lists`, `one_disk` and the four crowds were not run, and `replay` only for 12 s.

## As an operator

| Rule | Tried | Result |
|---|---|---|
| Nothing late is thrown away | Five of six hosts late. A retired host's parked stream. Then every disk replaced in turn, a drain, and etcd wiped with all restarted | `--late` had each of 998 and 511 requests once, and `why --late` gave the verdict of `--input` |
| | Silences of 6 and 80 minutes. A return after the graphs, or all results, had expired | `--late` had 932 and 10,957 once. Audits balanced, and windows became final |
| One identity | 23 seeds of ten steps in `lab.faults.identity`. Two clones of one spool side by side, with a crash, a cut and `retire` | Every request was listed once, and none of a revoked host |
| | Another local user, with eight commands and the API | None could read or send |
| History outlives etcd | Wipes and rollbacks under load, also just after `enrol`, `revoke` and `retire` | No window changed, and revoked hosts stayed out. Stored incidents changed, as above |
| | A cold restore, with collectors running or stopped | `copies_lost` was counted, and the revoked host stayed out |
| | Both copies of a supplement, or of summaries, deleted | `audit` said `results_lost`. Files that were unlinked under a running stitcher stayed readable, and were not missed |
| Room is reserved | `--disk 24M`, with a frozen etcd, 300 dead hosts, a dead stitcher and a wiped one. Full ext4 and XFS | No stored request was deleted, and the folder peaked at 10.3 MB. Their share never filled |
| Stored incidents | Expiry and thinning | The same bytes. No upgrade was tried |

## A tier with too little time

An [earlier checker](last-check.md) saw three `complete` requests give a tier less time than it had slept. That is taken for its own mistake. A callee gets only the instants in which its caller waits for it.

| A callee sleeps 20 ms, and | `complete` | Under 20 ms |
|---|--:|--:|
| The machine is busy | 22,273 | 0 |
| Collectors are paused for up to 1.5 s | 22,303 | 0 |
| The caller is stopped for 50 ms at a time | 4,688 | 495 |

In all 495 the callee's own segments had 20 ms or more. The caller was not waiting for at least the shortfall: it was stopped in 494, and on the run queue in one. The first three requests were not kept, so they could not be read again.

## Failures that were the checker's

- Requests in windows without a host differ from `--input`, and `show` follows them into the supplement. Both are as the manual says.
- `show` lacked a supplement while two stitchers were down, and said so.
- A replay that began 15 s late made a host seem to be passed too early.
- A copy of etcd was taken before its members had bootstrapped, so they rightly waited for `--bootstrap`.
- A counter was held against `status`, whose mark lagged it by milliseconds. It is now held against `extent`.
- Lists were compared while they expired.

## `make live` and `make known`

Their scripts ran once on dd6efced, at a load of 60 to 140 on 32 cores. The 50 slow tests of `make live` and its two upgrades did not run.

Of 305 scripts of mended bugs, 11 failed.

| Script | Cause | State |
|---|---|---|
| `dns_lookups`, `traced_or_not` | The new rule on names withheld a route's first requests | Mended |
| `hung_spool_at_start`, `hung_used_spool` | A `chmod` waited for the hung disk | Mended |
| `lone_upgrade_on_full_disk` | The stitcher did not start on a full disk | Mended |
| `two_down_and_a_new_host` | A new fleet's requests were of `unknown` origin | Mended |
| `firewall_quick_port_reuse` | The script counted requests that nginx had refused | Its oracle was replaced |
| `every_alert_both_ways` | One core kept up with the load that was to swamp it | The load was raised. Not run whole again |
| `connection_for_each_query` | `node-mysql` was on no list of packages | Added |
| `overflow_drops_earlier_statuses` | The ring did not overflow, so the run was void | Not traced |
| `pooler_pause_blames_database` | A stall of 8 s passed for noise | Open |

Of 57 tests of `make known`, 42 failed as expected. One was the list itself, which was out of date. The other 14 passed, and a strict expected failure counts that against the run:

- The dead file server's was mended, and has moved.
- `first_window_shows_too_many` no longer shows, for no known reason.
- Five scenarios of the suite, the rounds `rush`, `cap` and `upgrade`, the test of memory without fault counts, `reload_hides_endpoints`, `overloaded_loses_a_stitcher` and `reply_in_a_gap_hangs` passed this once. Each depends on timing, so their rows stay.

## The last check

Another checker that wrote none of the product added the round `jobs`, and ran the rounds on the frozen build, f8c478a6. The load was 60 to 120 on 32 cores, so again no age was judged.

No acknowledged event was lost or counted twice, and no stored window or incident changed. The rewording of the manual dropped no promise. Promise 5 now gives 70 MB where it said "some megabytes".

### The round `jobs`

Real collectors trace a shop, three workers and a bank, around a real Redis list. Two backlogs come and end, and the round lasts until the first is stored. Stitchers, disks and etcd fail, and collectors are killed, or frozen until they need a supplement. Jobs, links, queues and backlogs are held against the programs' own logs. Each check fails on a doctored history, in `tests/live/test_jobs_round.py`. Other brokers and workers are not tried.

Its first runs, on 2c37e284 and builds just after it, found these:

| What | Figure | State |
|---|---|---|
| Every stitcher aborted when a backlog was due to be stored | Again after each restart | Already known. Mended |
| While previews lacked hosts, `why` said that no worker was left, and made waits too long. All three were busy | 21 answers in 3 s | Mended |
| `show` gave a final request a doubt, and lost its `external` time, once a supplement lay beside another host's absence | 20 requests | Mended |
| A job had no producer if a collector's estimate of the clock moved by over 25 ms | 2 of about 6,000 | Mended |
| For the same reason, waits of 1 ms were given as 23 to 68 ms | For 3 s | Open |
| Links do not reach supplements. Such jobs said `not_seen` | Up to 420 jobs in a run | Open. They now say `host_absent` |
| With `--late`, producers did not list some jobs that ran just after the bank's supplement | 61 jobs, in one run | Not traced. The same seed did not show it on f8c478a6 |
| `queues` carried its count of waiting jobs into a range with no results | One answer | Open |

### Rounds on f8c478a6

| Round | Seed | Faults | Events | Result |
|---|---|--:|--:|---|
| `jobs` | 6401, 6411 | 86 | 3.5 M | Only links to supplements failed |
| `hosts`, `churn` | 6411 | 31 | 10.2 M | Passed |
| `previews`, `full`, `zones` | 6411 | 58 | 33.9 M | Passed |
| `upgrade`, from 0.5.0 | 6411 | 21 | 11.9 M | Passed |
| `overload` | 6411 | 26 | 41.4 M | **Failed.** Seven answers of `stacks` changed when their graphs expired, and had no note |
| `absences`, `moves` | 6411 | 27 | 11.9 M | **Failed.** Previews gave all of a window's requests the origin `unknown` |
| `amnesia` | 6411 | 21 | 2.7 M | **Failed** in that way too, in 15 windows. Each answer said that those requests may be from outside |

Those previews were of a new cluster's first seconds, or came amid faults. `absences` and `full` had them with seed 6403 on an earlier build too.

`amnesia` also had two windows that were stored without a host, up to 3.6 s before the witness froze it. The check allows 3 s. The host's progress had stood still since a stitcher was killed while etcd was wiped, and it was frozen 1.3 s after both were back. So it was silent for the whole wait, and this is taken for the checker's fault. The limit was not changed.

The first run of `churn` ended in the witness, which took a collector's own child for the traced program.

Not run: `replay` (but for 12 s), `live`, `one_disk`, `power`, `tls`, `lists`, `clocks`, `samples`, `linkers`, `stragglers`, `thinning`, `plague` and the four crowds.

### `make live` and `make known`

They ran once on the build of 2c37e284, at a load of 60 to 200. Only their failures ran again on f8c478a6. "Alone" is a rerun in a cgroup with a high weight, on the same busy machine.

Of 334 scripts, 313 passed. Ten could not run, since the releases before 0.5.0 were not built. Of 79 slow tests, 72 passed.

| Test | First run | Alone | On f8c478a6 | Cause |
|---|---|---|---|---|
| `calm_without_its_baseline` | 503 | 503 | Passed | The search for backlogs failed `why` and `incidents` if it met lost results. Mended |
| `test_no_proxy_is_blamed_for_dropped_replies` | Wrong | | **Wrong** | The proxy gets the largest share of the errors. Not traced |
| `pages_come_from_disk` | Share of 0.89 | The same | **Vague** | A wait for a CPU had 8 to 10%. In the last run it named a lock whose holder waited for the disk |
| Live jobs of `rq` and `amqp_celery` | Failed | Failed | **Failed** | 7 to 21 of 61 had bounds that were off, and 1 or 2 no producer. Not traced |
| Live jobs of `kafka_inline` | Failed | Passed | **Failed** | 2 to 4 of 61 had no job with their call alone. Not traced |
| Live jobs of `celery` | Failed | Failed | Passed | 1 or 2 had a wrong producer, none of them `proven` and `complete` |
| Live jobs of `kafka_native` | Failed | Passed | Passed | As `kafka_inline`, for one job |
| `ways_of_closing` | 1 of 228 wrong | Passed | Passed | A far TLS client that half-closed late counted as failed, unmarked. Not traced |
| `unawaited_call`, `neighbours_of_short_requests`, `long_incident_called_calm` | Failed | Passed | Passed | 3% of blame where 2% is allowed, 9 of 12 requests, and a calm verdict. Taken for the load |
| `nginx_holds_two_calls` | Void | Passed | Passed | Its client was reset |
| `zgc_stall_is_a_lock`, `virtual_sleep_is_a_limiter` | Void | | Passed | The calm p99 was already 0.7 s or more |
| `long_retry_after` | 3 posts | The same | Passed | Batches are now sent side by side. It now allows one post on one connection, and no more posts than batches by default |
| `every_alert_both_ways` | Failed | | | It lacked the two alerts on jobs. With them it passed, on a build of about 0c518971 |
| `restart_on_a_full_xfs` | Void | Passed | Passed | `xfsprogs` was on no list of packages |

Of 27 tests of `make known`, 18 failed as expected, the list passed, and one needs an old release. `reload_hides_endpoints` and the six cases of `test_likely_graphs_are_exact` did not show their bugs this once, which counts against the run. Each depends on timing, so their rows stay.

Not run: the rounds of `make known` and its four scripts that need much CPU, the slow round of `make live`, its two upgrades, and the drills.
