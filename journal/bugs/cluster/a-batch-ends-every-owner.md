# One batch crashed or stalled each of its stream's owners in turn

**Found by** the outside check for crashes. One request to a Java server ended two of three stitchers, and again at each restart. A hang of 20 s in a Node.js server stopped all hosts' results for over six minutes.

**Cause.** Each had a bug of its own in the slicer. But any such bug had this effect: the next owner slices the same batches, nothing remembered what a stitcher was doing when it died, and the join waits for every stream. `retire` did not pass a stream with unsliced batches. An `Error` from a slicer stopped its stitcher too, with the wrong words "cannot restore a slicer".

**Fix.** After two strikes the batches are [set aside](../../cluster/containment.md#batches-are-set-aside-by-a-gap), and the next build slices them again. That entry has the costs and what is left.

**Tests.** `Poison.*` in `lab/sim`, `stitch-lab simulate --poison`, and `CrashRestart.*`. `lab.faults.poison` shows it on real processes, given a build with a bug.
