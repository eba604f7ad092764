# A drain ended while its disk had the only copy

**Found by** three outside checks: of the core, of clients' records and of the operator's procedures.

**How it showed.** A draining stitcher stood still for 2 s. `drain` said "drained", and with the folder went 23,825 of 23,825 sampled final requests.

**Cause.** The planner asked whether a member still held results only if the member was live, and one second of silence made it not live. The flag
was also false by default, so the first beats after a restart said that nothing was held. `drain` took any absence for success, even when a new
disk had taken the address, and by asking again by address it could drain that newcomer.

**Fix.** Leaving takes proof, which names the epoch of its survey: `spare_in` from a live member, or any live member's `whole_in` for one that is down.
A change of members voids the proof. `drain` follows the member's id, and succeeds only if the state lists that id as drained.

**Cost.** A plain `drain` of a dead stitcher now lasts until its results are copied, and needs `--force` if some have no copy left. Two drains end a second apart.

**Tests.** `Moves.WaitFor*`, `Drains.OfTwoThatAreCutOffTogetherLoseNothing` and `Moves.FailIfTheDiskIsReplacedMeanwhile` in `lab/sim/members_test.cc`.
