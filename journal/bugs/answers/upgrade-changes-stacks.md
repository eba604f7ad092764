# The upgrade from 0.6.0 changed the flame graphs of final time

Found by the test of 0.6.0's archive, as soon as the cluster's format was raised. Until then that archive had never gone through an upgrade.

**Cause.** 0.6.0 sums `stacks` from graphs, except for what earlier releases stored. It told those by the time of the *latest* upgrade, which every upgrade moves. That is the third use of that mark for "since some release": see [thinning](../cluster/upgrade-deletes-thinned-history.md) and [percentiles](../../cluster/sealed-absences.md). Its other uses only choose a slower way to the same answer, or word a note.

**Fix.** The catalog has `graph_sums_from`, which is set once.

**Cost.** None.

**Test.** `test_final_requests_stay_and_the_audit_balances[0.6.0.tar.xz]`.
