# A restart at the disk limit deleted a third to a half of history

**Found by** the outside checks of the core and of the operator's procedures. Three stitchers were at their `--disk`, with no load, and one was stopped for 3 s.
Of 479,710 final requests, 308,781 were left. Replacing a disk did the same.

**Cause.** A member is marked down after a second, and the others copied its results at once, to nodes chosen by a hash. The copies counted against the takers' shares, so they asked for higher floors, which never fall.

**Fix.** Surveys say how full each node is, and copies go to the emptiest first.

- While a member is away, only nodes under 85% of their share take copies. These are *stand-ins*, and are removed once two other copies are verified. Left in place they would shorten history later.
- With all members there, nodes take copies up to 103%. Their floors then follow a limit that is a fifteenth larger, which comes back by one byte for four of new results.
- Only a drain, or ten minutes after a member was given up, lets copies push results out.
- A copy is compressed and rolled up as it is stored, so the next is weighed against what it really takes.

**Cost.** On full disks, the history of a member that is down keeps one copy until it is back, replaced or drained. New results still get two. A node that keeps crashing is copied from anew each time.

**Tests.** `Retention.AtTheDiskLimit*`, `AFullClusterCanShrink` and `CopiesForAStitcherThatWasAwayGoWhenItIsBack` in `lab/sim`, and `RepairTest`.

**Wrong guesses.** Taking copies up to the share itself fails under load: each floor frees a file, a copy fills the room, and the next step raises the floor again.
The first version made roll-ups later, in upkeep, and lost four windows in the simulation, where they are a quarter of what is kept.
