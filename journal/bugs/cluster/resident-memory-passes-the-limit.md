# Resident memory passed `--memory`

**Found by** the last check of 0.4.0 (K1, W7, W38), and again by the outside check of known bugs. With `--memory 64M`, the round `cap` peaked at 65 MB.

**Causes.** Neither was the overflow file's eviction being late, which was everyone's guess.

- The heap's room left 22 MB for all else. But the program's pages are 23 MB or more until they are first unmapped, and its variables and stacks another 10. Nothing was watched or unmapped until the heap overflowed, so the peak came just before that.
- A system call takes no checkups. Reads and writes of files were cut to 1 MB, but not those of sockets, and each of a thousand small pieces could map 64 KB. One run with large residues peaked at 66 MB after the first cause was gone. That it was this is read from the code.

**Fix.** Checkups begin once the heap and the whole program could pass the limit together, and they unmap the program too when the file frees little. `CallAllowance` alone says how much one call may touch, for files and sockets, and counts pieces.

**Cost.** Under about 160M, a stitcher's working threads take checkups before its heap overflows, and at 64M always.

**Tests.** `Cap.TheProgramsOwnPagesGiveWayToAHeapThatStillFits` and `Cap.ASystemCallGetsFewBytesAndFewPiecesWhileTheHeapOverflows`. The four rounds in `tests/known/test_rounds.py` again fail on one byte too many (K118).

After the fix the four rounds peaked at 57 to 59 MB.

**Still open (K103).** With `perf_event_open` forbidden, `cap` peaked at 74 MB and `crowd` at 65, on a busy machine; a second run of `cap` held. Only timers are left there, and [they can be late](../../cluster/stitcher-memory.md#where-the-cap-was-missed). Every exact way that we know needs rights that such a container lacks. See `test_a_cluster_that_may_not_count_its_faults_stays_within_its_memory`.
