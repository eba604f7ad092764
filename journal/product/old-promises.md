# Promises that had left the manual

Each old sentence was tested. If the product keeps it, the manual says so again.

| Old words | Test | Outcome |
|---|---|---|
| A restore's loss is counted as `copies_lost`, unless the spool is gone (W14) | `clusters/restore_misses_streams`, `Losses.WhatARestoreFromBackupTakesAwayIsCounted` | Kept |
| `otlp` exits with 1 if it is stopped, or results are lost (W18) | `readers/otlp_stopped_exit_0`, `readers/otlp_of_lost_results` | Kept |
| The audit's totals never expire (W25) | `Scenario.ResultsExpireInStepsAndTheLedgerStays` | Kept |
| `replay` waits for room, a recording that is given twice counts once, and `deep-audit` says what it cannot check (W31, K101) | `clusters/replay_waits_for_room`, `test_a_recording_that_is_given_twice_counts_once`, `test_a_deep_audit_says_that_batches_have_expired`, `DeepAuditTest.*` | Kept |
| A collector's certificate changes no final result, connections with old keys end, and a stitcher calls no other user's (W35) | `test_a_collectors_certificate_changes_no_final_result`, `test_certificates_are_replaced_under_load_and_the_old_keys_are_shut_out`, `RawPort.AStitcherSaysNothingToAnotherUsersProcess` | Kept |
| A host that returns is whole after about a second (K101) | `LateHosts.OneThatIsGivenUpAndReturnsBeforeTheSealLosesOnlyTheRequestsAtTheCut` | Kept, in the simulation |
| The authorities' keys are thrown away (W17) | `Certificates.NoAuthoritysKeyIsKeptButTheHostsAndOnlyByStitchers` | Kept for both authorities of 0.3.0. The hosts' key is new, and enrolment needs it. A certificate that it signs for `stitcher` is taken as one, so the manual says that it is as strong as a stitcher's key, beside which it lies |
| A stitcher takes what earlier collectors send (W5, W47) | `clusters/old_collector_is_taken` | Broken. The changelog told of it, but users gain nothing by it |
| An upgrade can go one node at a time (W6, K83) | `Upgrade.OfOneStitcherAtATimeLetsWindowsBecomeFinal` | Broken, likewise |

Three changes stand, because the changelog told of them and users gain by them. Each can be undone.

| Change | Gain | The old way |
|---|---|---|
| Common names of endpoints, codes and verbs leave a host (W8) | Verdicts name them | `--kernel-only`. The changelog had left out the codes and verbs, and now has them |
| The collector has more rights (W9) | Functions' names, and TLS | Take the rights out of the unit |
| Summaries are thinned (W13) | Weeks of history fit on the disk | A longer `--thin-after`, with the disk for it |
