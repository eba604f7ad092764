# `--delete-oldest` outlived its drain

Found by the second outside check of operations. Long after such a drain, adding zones to a full cluster deleted up to 18% of its stored requests.

**Cause.** The flag stayed in the state until a new member joined, and every repair obeyed it.

**Fix.** The planner clears it when the last member that drains has left. After `--force` that is when all results have their copies again.

**Cost.** None.

**Test.** `Members.DeleteOldestEndsWithItsDrain`.
