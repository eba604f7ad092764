# The gate's test of Go's stacks failed by chance

Found by the gate, once, on a busy machine.

**Cause.** The test ranked all samples of a process. Go's monitor thread wakes every 10 ms, and in that run did so in step with the samples. Its stacks rightly have no function of the program, and they outnumbered the second of the two expected ones.

**Fix.** The test leaves out stacks of the runtime's own threads. Empty or cut stacks still count against it.

**Cost.** None.

**Test.** `test_stripped_go_is_named_through_leaves_and_inlined_calls`.

**An independent check** agreed that the old test was wrong, and found the new one less strict. It left out every stack that ended in `runtime.mstart`, so an unwinder that led most of the program's own samples there would have passed. Such a stack now counts again if it has the program's functions, its hash or its copy. With two thirds of the copy's samples relabelled so, the first form passes, and the original and this one fail.
