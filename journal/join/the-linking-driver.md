# The driver that links by a deadline

**Problem.** [Linking and assembly](linking-and-assembly.md) were split offline. The cluster still ran seven barriers across all stitchers for each window, and six questions were open.

**Result.** The partitions, their drafts, remainders, guards and learned topology are gone. The catalog, the pending stretches, the two lanes and the seal stayed as they were, which is why the first
version passed 200 random seeds on its first run. `aacaed51` has the old driver beside the new one.

## The six decisions

| Question | Chosen | The other options, which were reasoned about and not built |
|---|---|---|
| What a provisional window is | Assembled once and in full, and stored as a final one. Late data means linking and assembling it again in a new era | Only link it, and assemble when it is final. But a dead host holds up the seal for 15 minutes, `why` must work meanwhile, and then all 1,800 windows would fall due at once. Rebuilding only changed tasks saves nothing |
| Where a piece goes | An era has a fixed number of partitions, each with its disks. A step's tasks are dealt to them, and whoever assembles one stores it there | A catalog of tasks. Repair, retention, roll-ups and every released folder would have needed a second form |
| Hops that wait | The linker's node fetches them, and stores them inside its residue | Keeping them in the logs for 60 s past the seal, which touches checkpoints, moves and ended streams. Our price: an incident's waiting hops pass through the linkers at each step. So the residue's size counts toward their number |
| One linker's limit | Several divide the connections, as the load needs | By connected sets of hosts: most real fleets are one set. By time: the residue chains the windows. Threads: a two-core stitcher cannot even receive the 160 MB of a window of 5,000 hosts |
| Roots that may be callees | Origins, with two additions below | The topology and held pieces, which stored every provisional summary twice |
| Upgrade | An old partition's residue becomes a lot for each window, and is divided as any other | |

**There is no twin.** The design had owners push to a linker and its twin. But what a successor needs is the last residue, which has a copy in another zone anyway, and the pushes of two or three windows, which owners
make again in milliseconds. So nothing is sent twice, and any stitcher is the twin.

**Owners push at the coordinator's word.** Unasked pushes would save one short message, since all hosts pass a window within a batch of each other. They would need addresses, resending, and a second path for catching up.
At first the linker itself asked (`aacaed51`). With several, each would have read another set of hosts by the deadline, so now the coordinator asks, owners deliver, and their replies are the one manifest.

**An owner's death still ends the era.** The linker has read a window ahead, and nobody can supply those hops until the streams have moved. We could rewind in place if nothing had been stored, but for
about 400 ms of each 500 something has. The next driver starts from the residue at once, and without that owner. An assembler's or a disk's death ends nothing.

## Several linkers

`Claimer::Ask` sends a pull to the linker of the call's connection, as it did between partitions. Only names go back to the root's linker, in one last round. A hop that has waited is held only by
its own linker, so that one lends it whole. There is no coordinator among them: each letter says whether its sender has more to ask. The residues' digests add up alike for any number, and a new team
divides the old one's residues.

This brings barriers back, but only among a few nodes and only above 500,000 hops a window. Without it, deleting the old driver would have made the largest fleet smaller.
It has run in the simulator and in the fault rig with small windows. Its speed at 5,000 hosts has not been measured here.

The oracle for the linker was the partitions. Now one linker is held against several, and both against a sum of 200 tangled cases that the partitions gave just before they went. One new doubt, of two callees behind a firewall, has changed it since; without that rule it is still the same.

## Wrong guess: origins alone would do

We expected the roll to make every callee of a missing host `unknown`. Five cases got through. The old topology and held pieces had hidden them all alike.

| Case | How we knew | Now |
|---|---|---|
| The callee's clock is 450 ms behind, so it seems to begin while its caller was still watched | One request in `TheCalleesOfALateHostAreNoRequests`. A dead host's final results had the same fault | A host that is not back is unwatched from half a second earlier |
| A caller that has never sent is on no roll | 74 requests in `AWholeTierThatIsLateFromTheStart` | While it is a stranger, only a host that has had outside requests before has them. That set is in the residue, and in no digest |
| A late host's first window is read ahead while the one before still lacks it. It says that it has been watching all along | We take this to be why the client witness once saw 584 requests in a window that ended with 537. Its logs were gone | That step is one with strangers too. We first told it by the coordinator's idea of the host's progress, which an owner can be ahead of, and a storm of faults found 10 invented requests. It now goes by the manifest |
| A host's presumed end cuts its open requests short, in an earlier window than they end in | 11 requests for 6, in the test that we wrote for the case above | They are `unknown` |
| A lead that is far behind skips ahead, with no residue and so no roll | Windows with 3 to 9 times the usual requests, on overloaded stitchers | It takes the roll from the last residue. If none is in reach, every missing host is a stranger, also for all drivers that go on from there. We forgot those at first |

A step that was so cautious must never be final. It gets a lack with an end that no stream has, so the existing review links it again whatever becomes of that host. That costs a second join of a few windows for a dead
entry host with requests in flight, and none for others.

A first form made every root `unknown` while a stranger was missing. It could only be used at a cluster's start, since a new host that dies at once would have blinded `why` for 15 minutes.

An older fault of final results came to light with these. A host that is given up and returns before the seal has a new slicer, which lacks its long-lived sockets for up to 10 s. It reported its server's calls as those of
a process that serves nothing, which proved 423 callees to be from outside. Keeping the stream's earlier portrait in the roll was not enough: it made no difference to that count. A blind slicer now says nothing of such calls.

## What is missed

- `catch_up` still fails. On four stitchers at 70% of a CPU quota, on a shared machine, answers were up to 9.5 s old and final results 78 s behind at the end. A repair assembles every request again, where drafts kept the whole ones,
  and under a quota its low priority spares the lead nothing. Skipping ahead then repeats work.
- A lone linker's node is about 40% busier than the rest, and only the balancer evens that.

## What else failed

- A linker with no work for 3 s was freed, though a call to it was open. With jobs of 8 s its driver then waited 48 s for an answer, and the overload test did not recover. It now answers all that waits, and is never idle meanwhile.
- Compressing residues did not give the logs more room while a host is late: 333 KB against 336.
- The residue's digest is not always the same for runs of different lengths, in random records that reach past the horizon. Results are, so it can only cost a longer repair.
