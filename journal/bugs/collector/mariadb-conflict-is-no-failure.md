# MariaDB's error 1020 was no failure

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** None of five conflicts under snapshot isolation had `failed`.

**Cause.** The list of the server's errors lacked it.

**Fix.** The list has it, and 15 more of its kind, such as ProxySQL's 9001. Only 1020 was tried on a server. It cost nothing.

**Test.** `Mysql.AConflictWithAnotherTransactionIsAFailure`.
