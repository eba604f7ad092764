# A lock had the name of a freed one

**Found by** the outside check of the collector.

**How it showed.** `why` said "in warm_cache" of a mutex that was allocated where that function's had been.

**Cause.** A futex is known by its address, and was named once.

**Fix.** Nothing tells of a `free`, but a new lock has new callers. The kernel side hashes each waiter's depth of stack and nearest addresses of code, and reports a change. `LockNamer` lets a new caller take over until an earlier one waits again.

**Cost.** Each futex wait reads 96 bytes of its stack. A lock has no name for a moment after each of its first eight callers appears.

**What is left.** In Go, or if the new caller has used that address before, the old name can last a second or two.

**Tests.** `LockNamer.*`, `test_a_lock_in_the_place_of_another_gets_its_own_name`.
