# A clock that fell back, and a restart, expired new graphs

**Found by** the simulation, in one of 5,000 seeds, once it had wrong clocks.

**How it showed.** A lone stitcher's clock fell back 40 days during a replay. It was corrected, and the power was cut. After the start, graphs that were seconds old were deleted.

**Cause.** Blocks got the slow date at once, and the record that the clock had been slow was saved only later. The next run had the blocks without the record.

**Fix.** A block's date is no earlier than the saved record expects. Those few blocks may last longer than their age.

**Cost.** Those blocks take disk for longer.

**Test.** `WrongClocks.OneThatFallsBackAndIsCorrectedByARestartExpiresNothing`.

**A wrong guess.** That a sweep had begun before the step, and judged a block that was dated after it.
