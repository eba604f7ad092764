# A second `stitch etcd` with another folder removed the running member

**Found by** the outside check of the operator's tools.

**How it showed.** With one of three members down, a start with a running member's `--listen` and another `--data` removed that member. etcd had no majority from then on.

**Cause.** A starting member replaces whoever has its address, and the only guard was a lock on the folder.

**Fix.** It first takes its ports, and asks its own address whether a member answers, which covers a start on another machine.

**Cost.** Up to a second at the start, if that address is silent.

**Test.** `test_a_start_that_cannot_work_leaves_the_members_alone` in `tests/test_etcd.py`.
