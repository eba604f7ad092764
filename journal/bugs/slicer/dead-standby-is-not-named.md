# Commits hung for a dead standby, and the verdict named only the primary

**Found by** the fourth round of unseen incidents.

**Cause.** A wait is followed to what ended it, and this one never ends. The session sleeps in a poll with no call out, and the process that read the standby's answers has exited.

**Fix.** A host remembers the last time that a process which is no session read from a peer and then signalled a waiting session. If that peer has since closed, or leaves a message unanswered, sessions that hang in a poll are "perhaps" waiting for it. A commit that gets through with no word from it ends this. The peer's address is a client's, so summaries now learn its host from the trails that calm commits followed to it.

**A wrong turn.** Learning that for every relayed wait named a queue's producers too, and an idle worker's long poll became an incident. The relay must be another process.

**Test.** `test_commits_that_hang_for_a_dead_standby_name_it`. A standby that freezes without closing was not run.
