# The test of a deep recursion failed by chance

**Found by** CI, once. On a busy machine it failed in 4 of 100 runs.

**Cause.** The test allowed no function but the recursion's two callers. Its `main` reads the clock between calls, and each failure had one right sample there, `[vdso]` under `main`.
We had suspected a stale return address in the gap of a deep stack, and saw none.

**Fix.** The test judges the samples that have the recursive function on their stack. It then passed 100 of 100 runs. The product is unchanged.

**Cost.** None.

**Test.** `test_the_caller_of_a_deep_recursion_is_named`.
