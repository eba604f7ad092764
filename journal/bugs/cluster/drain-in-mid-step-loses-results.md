# A drain in the middle of a step lost final results

**Found by** the simulation, in seed 21174. Release 0.4.0 does the same.

**Cause.** A step chooses its disks when its driver starts, and was marked as having all its copies in whatever epoch it was linked. If one of two stitchers began to drain in between, one copy was enough, and could go to that very stitcher. It had been told by then that it held nothing of use, so it left, and the seal named results that nobody had. With more stitchers, such results had one copy until the next survey.

**Fix.** A step counts as whole only if all its disks stay. Otherwise its copies are counted before the seal, like those of any earlier epoch.

**Test.** `RandomFaults.ADrainInMidStepTakesNoLastCopyAway`: 2 of its 100 seeds failed before.

**Wrong guess.** The seed's disk errors were to have hidden the results from the survey. 3,000 seeds of a drain with such errors lost nothing, and a fix for that did not mend the seed.
