# A restarted etcd member removed itself, and then refused to join

**Found by** `test_a_member_moves_to_another_address`, which failed once on a busy machine.

**How it showed.** A member with `--members` from before a move was restarted. It ended with "is a member of the cluster, but not among --members", and left etcd with two members.

**Cause.** A restart removes the member and adds it as new. The first try failed after the removal, which can take an election with it. The second no longer found itself on the roll, and applied the check that is meant for newcomers.

**Fix.** A start that has once found itself on the roll skips that check.

**Cost.** None.

**Test.** That one. It meets the failed try only by chance.
