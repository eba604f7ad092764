# A host that was cut off for 15 minutes was sealed out

**Found by** a reading of the promises against the brief, and shown by the outside check of clients' records: with a short limit, 129,985 events were `late`, though their spools were whole.

**Cause.** A timer, which was there so that a dead host would not hold up exports for ever.

**Fix.** There is no default limit. A host is given up only once it has been silent for 90 s and full logs keep other hosts waiting. `retire` and `--silence-limit` are as before.

**Hours of waiting.** Three simulated stitchers waited for one of four light hosts for 2 h 37 min, when the run was stopped. At each of seven looks answers were under 2 s old, and a stitcher's accounts had 0.25 MB. The simulation's CPU rose from 8% of a core to about 25%, mostly in copying the list of pending stretches. The catch-up was run only after 15 minutes.

**Cost.** Exports without `--provisional` wait for a dead host until it is retired or the disks fill.

Each window on disk takes about 80 bytes in its copy's index, or 14 MB a day for each stream. The logs count as full once that is an eighth of `--memory`.

**What is left.** Streams that end meanwhile stay on the roster, which has no such bound.

**Tests.** `Progress.ByDefaultAHostIsWaitedForAsLongAsThereIsRoom` and `Progress.AHostIsGivenUpOnceTheWindowsThatWaitForItFillMemory`. `Silence.ByDefault..` asserted the timer, and now asserts that there is none.
