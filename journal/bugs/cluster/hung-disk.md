# One hung disk, or two full ones, stopped answers and the seal

**Found by** the outside checks of the core and of clients' records. With one file system of three frozen, questions to the sound stitchers failed after 80 s, and with a late host the seal stood still.
With two of five full, every join failed.

**Cause.** Such a node answers surveys from memory, so it looked well. Each try of a question asked it for some series. Joins chose the emptiest disks, which those that cannot be written soon are.

**Fix.** A node times its own jobs on the disk, and calls it hung after 4 s. It writes a small file every 10 s, so an idle disk is tried too.

- Reads go to a hung holder only if there is no other, and the others copy what it holds.
- The coordinator hears which disks hang, fail or are full. A join leaves those nodes while enough others remain, and takes them back 20 s after they recover.

Marking the node down was the other option. That needs etcd, and could take out most of a cluster whose shared storage is slow.

**Cost.** An era when a disk goes bad, and one when it recovers. A question that is asked in the first seconds of a hang takes 5 s.

**Tests.** `BadDisks.WithOneHungTheOthersAnswerAndSeal` and `AJoinKeepsAwayFromFullOnes` in `lab/sim`.

**Wrong guesses.** The first fix doubted the copies on any disk that gave an error, but copied around only one that hung. An outside check then showed that one full disk kept `repairing` true, and stopped
another stitcher's drain. A disk that gives errors is now copied around too, and a full one no longer tries to compress or roll up (`BadDisks.AFullOneHoldsUpNoOtherStitchersDrain`).

Steering reads alone let the seal move, but at 51 s in 70: every step still waited 3 s to store a copy on the hung node.
