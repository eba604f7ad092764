# `repairing` stayed true for a minute with nothing to repair

**Found by** three outside checks, after about one quick restart in five.

**Cause.** The repairer rested after a survey in which a node had not yet read its disk. It relied on the coordinator to say when that changed, who missed it if the restart fell between two of its calls.

**Fix.** It rests only after a survey in which every node is verified. Reading the code showed more:

- It withdraws its word that all is whole as soon as any disk's condition changes.
- A draining node counts only copies on verified nodes.
- A copy that fails is next read from another holder, and a read is given up when the members change.

**Cost.** A survey a second while some node verifies its disk.

**Tests.** `AwaitWhole` in `lab/sim/retention_test.cc`, `RepairTest.ADrainingNodeIsNeededUntilTheOtherCopiesAreVerified` and `HoldersTakeTurnsAndOneThatHangsIsNotAsked`.
