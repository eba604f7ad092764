# One account of the disk, and the order in which things give way

**Problem.** Budgets, the logs, the results' allowance and `LimitedDisk` each counted the folder. Only the last was right, and all it could do was refuse. Every refusal was taken for a broken disk, and was answered by deleting final results.

**Decision.** `LimitedDisk` is the account. The shares stay, but the disk's level, the sweep of retired logs, the admission of steps and `status` all ask it. It keeps a reserve: a tenth of `--disk` up to 256 MB, or three of the largest recent writes up to a quarter.

| Room left | What happens |
|---|---|
| Under two reserves | Logs that are kept only for audits go |
| Under one | Only the hosts that the seal awaits get credit, and only the step at the seal is stored whole |
| Under a half | Those hosts get a batch for each checkpoint. Sketches, copies, roll-ups and compression wait |
| None, for 3 s | Pending results are dropped. The logs still have their records |
| None, for 3 s more | The oldest final results go, by what is lacking |

The heap's overflow counts in full for the first two rows, and not for the rest: it shrinks only as windows are sealed. A refusal is `DiskFull`, which moves no stream. If files that cannot be removed explain it, it is an error of the disk, and deletes nothing.

The logs borrow only room that results do not use. A file system that others fill stops results growing. After two minutes with less than the reserve free, that stitcher's work moves, and results give way only if fewer stitchers than copies are left.

**Cost.** On a full `--disk`, a late host makes the others spool sooner, and so is given up sooner.

**What cannot be had.** An overflow that is larger than the free room must pass `--memory` or `--disk`, or delete final results. It passes `--disk` (K102), since the other choices end the process or lose data.
