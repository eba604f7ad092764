# The linker read a likelihood that had been freed

**Found by** the outside search for crashes, under ASan, on four changed recordings. The plain build did not crash, but two owners could have sliced one log differently.

**Cause.** Each course points to its endpoint's likelihood in `Model::endpoints`, a vector. `Settlement::Retire` learnt from one request after another. A new endpoint made the vector grow, and the test for a later request then read through its stale pointer. Past 16 endpoints it could also read the entry of the endpoint that had just replaced its own.

**Fix.** The endpoints are in a deque, which keeps their addresses. And `Retire` reads all that it needs of the likelihoods before it learns anything. The other list that `KeepRoute` grows, of habits, was checked: no reference into it is used after a call that may add to it. Hops, jobs, calls, threads and objects already have stable addresses.

**Cost.** None. The corpus slices to the same bytes.

**Test.** `Reassign.ACoursesLikelihoodOutlastsTheLearningOfOtherEndpoints`.
