# `replay --shift` counted twice when run again after a kill

Found by the outside check of the collector. 44,637 events became 71,100.

**Cause.** The streams' ids were salted with the time.

**Fix.** The salt is a count of earlier runs, which `replay` finds by asking the cluster. A file of state was the other way, but a second run may be in another container, or against a rebuilt cluster. The cost: two runs of the same recordings at the same time now count once.

**Test.** `test_a_killed_replay_goes_on_and_counts_once` and `test_a_shifted_replay_that_has_ended_can_be_sent_anew`.
