# A cluster whose heaps had overflowed never recovered

**Found by** giving the rounds of the independent check that did not settle in 90 s half an hour instead.

**How it showed.** In `throng`, cut to 50 s of load, the seal stopped at 35.5 s, and had not moved seven minutes later. The load and the faults had long ended. The stitchers marked each other down every few seconds, and back a moment later.

**Cause.** With most of its heap on disk, a stitcher stands still for a second or more at a time, and so missed its beats. Each time the join was thrown away and streams moved.
Starting those again took more memory, up to 450 MB on disk against 180, and a window's join took longer than the time between two such deaths.

**Fix.** A member that last told of over a sixteenth of `--memory` on disk may be silent for 8 s longer. `status` still asks every member before it says that nothing is being repaired.

**Result.** The same run settled, about 10 minutes after its load, and passed every check. So did `cap`, and `rush` with 50 s. That is one run each, on four shared CPUs.

**What is left.** It is as slow as before: about 4 to 7 s for each second of that load. One thread joins each partition, and in `crowd` nine tenths of the CPU time were the kernel's, so more cores do not help, and more memory does. The four rounds still miss their 90 s.

**Cost.** If such a stitcher does die, the others take over in about 11 s and not 3.

**Test.** `Overflow.LetsAStitcherStandStillAndKeepItsWorkButNotForLong`.
