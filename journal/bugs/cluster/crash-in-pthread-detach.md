# A stitcher crashed in `pthread_detach`

Found by the study of speed, once in 14 runs on 48 machines, on the loop's thread.

**Cause.** Each lookup of a peer's name has a thread, which was detached just after its start. glibc's `pthread_detach` marks the thread as detached, and then reads its state. If the thread ends between the two, it frees its stack, which holds that state.

A stress test of 230,000 such threads on two CPUs did not show it. Single-stepping did: we let the thread end after each instruction of the call in turn, and the tenth and eleventh gave SIGSEGV with glibc 2.36. A profiler's signal, which that run had, widens the gap.

**Fix.** `RunDetached` makes the thread detached from its start. The helper of an etcd member had the same pattern. The other calls of `detach` are for threads that never end, or that have hung for seconds.

**Cost.** None.

**Test.** `Resolver.DetachesNoThreadThatMayJustBeEnding`.
