# Tests that changed for 0.6.0

A reader who wrote none of these changes compared them with 0.5.0. The findings follow as written.
None has been put right yet, but for item 11's `python_fan_out`. A bug whose test now demands less counts as open.

```
An outside review of the tests: 1cf31ec2 to 10256832, plus 86a0957b. Read, not run.

1. THE GATE (8c75b974)

The rule mostly holds. I found no limit changed, and no check lost or left without a make target. Every expected failure is strict. Exceptions:
- Clocks 5 s off has no recording: its exact share and verdict run only in make live.
- Stops, last step, one-way messages, bystander and demo keep no live run in the gate.
- Known scenarios and rounds get one try, not five, so make known can fail by chance.

Still judging live timing in the gate:
- test_accuracy.py: test_lock_is_named_while_it_is_still_held (a verdict within 60 s).
- collector/test_delays.py:57,119,174 (margins down to 1 ms).
- The known scripts pause_behind_streams and unawaited_call, which must show their bugs, and the mended estates/stray_calls.

2. EASED, MOST SERIOUS FIRST

1) lab/witness/checks.py, accounts_for_events and loss_is_counted, d3e94043: one late event turns "equal" into "at most", with no lower bound. Bound the shortfall.
2) lab/sim/trial.cc, Outlast, 3c349d80: tight-disk seeds may now pass over hosts. The reference omits the product's own gaps, and the supplement check is off for those seeds.
3) ingest/history_test.cc, History.NoSealThatWasShown..., 3a7b5117: after fresh seeds failed, any amount of lost copies is excused once a minority has run. Promise 1 is unchanged. identity_test.cc also gained excuses, one for stranded spools. Both tests are new.
4) lab/sim/overload_test.cc, FullCluster, c3d327d9: at threefold load the spool grew from 96 to 256 KiB under a "nothing dropped" check. The commit message omits it.
5) stragglers_test.cc, CatchingUp.GoesAtAPace..., c3d327d9: catching up within 10 s on a busy node is gone. Its replacement checks only intake, at a tenth of the load.
6) Known bugs that pass by demanding less:
- side_jobs_test.cc, two SideJobs, 349fadad: inverted to assert the wrong "proven"; now a documented limit.
- kinds_test.cc, pool, semaphore, last reader, earlier owner, bfb48300: the wrong answer passes if "inferred".
- rivals_test.cc, two LeftOnALoop, and pipelines_test.cc, RepliesHeldBack..., f0ab29ae: "not complete" replaces a doubt.
- blame_sample_test.cc, KeepsTheShares..., 050db927: two points became the product's own stated error, uncapped for small rises.
- new_callees_test.cc, ThatRequestsAwait..., 2a71fa0e: naming both suspects passes, even for 403, which had to be right.
- disks/overflow_on_a_tmpfs and overflow_passes_disk, 38af0469: the stitcher now stops, and promises.md allows that. Recovery is newly checked.
- new_spool_test.cc, OnADiskThatCanMakeNoFile..., feb98148: a collector's error counts as accounting.
- newcomers_test.cc, ThatAreCutOffAlone..., 3c349d80: a supplement suffices.
- drills_test.cc, ...WhenHostsVanish, 86a0957b: all drills now watch stored results, not final ones.
- graphs/four_neighbours, bfb48300: fairness per request became 10% misplaced overall. The oracle is better, but was never seen to fail.
7) A dead host's last moments leave the windows, 3c349d80: test_operations.py's open == 0 became open <= late; test_stored_traffic.py needs --late; the witness's client excuses 2,000 late events per death; LateHosts' reference drops the tail.
8) progress_test.cc, 3c349d80: the full-disk and full-memory tests switch off the default shortest wait; the quarter-hour wait needs an option. Promise 3 now freezes windows before every host has passed them.
9) 3adccb87: BadDisks.ProvisionalResultsOutlive... (two) now allow losing previews; LateHosts.DataThatComesLate... no longer demands revision; the drills' calibration went from 0.03 to 0.05.
10) feb98148: test_enrolment.py's "speaks only as itself" now allows other names; Newcomers.ThatAreRefusedHoldUpNothing... is inverted; TurnedAway.NorIsAnyOtherCertificate... is deleted.
11) corpus/scores.json, f0ab29ae: python_fan_out has 2 wrong undoubted graphs, up from 1; plan_asyncio_leaves_a_task has 860 undoubted, down from 940.
12) lab/incidents/clauses.cc, acbd8f26: "last seen at" is checked more weakly than "ended at".
13) Deleted with their mechanisms, no equal found: Assembly.ANodeThatIsSlow... and two residue digest tests (3adccb87); Recovery.OfEtcdSealsNothing... (c499b830).

Replacing "complete" with "no doubts" in scripts keeps their strength. lab/faults is unchanged.

NOT REACHED

Most unit tests under src had only a scan of names, numbers and KnownBug wrappers. I did not match the deleted Arrears, Pacer, Loads, Precedence, Gate, Silence or Sleepers tests to replacements, open the recordings, or read guest tests. The gate's timing list comes from a search and may be incomplete.
```
