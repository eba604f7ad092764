# One exact lane, and a preview that is thrown away

**Problem.** A *lead* joined by a deadline, and a *repair* joined again whatever the lead had lacked. Either's results might be sealed, so the two had to agree, by presumed ends, withdrawn hops and digests of residues. A schedule of arrears and setbacks chose between them. Its cost grew with the time waited, and what was stored could depend on load.

**Decision.** Only one lane's results are stored. It joins each window once, in order, with no deadline. A [sampled preview](sampled-preview.md) answers while it waits, and nothing is ever made from a preview. [design/join.md](../../docs/design/join.md) describes both. The change took 1,160 lines out of `src/cluster`, and the driver went from 4,130 to 3,080.

What we gave up: a preview is not revised when late data comes, and does not outlive a restart of every stitcher. Prometheus's counters read only stored windows, so a dead host delays them by `--wait-for-hosts`.

## What the drills taught

| Seen | Cause | Now |
|---|---|---|
| Four steps under way were no faster than one | A step's linking waited behind the assembly of the steps before it, and linking is the only serial part | Jobs that a linker waits for go first within their rank |
| A hung disk held up the seal for good | With no deadline, nothing gave up the step | A step that an unfit disk holds up fails, and starts again without it |
| A calm cluster at 80% CPU went to 97% and stayed there | One slow step started a preview, whose cost made the next step slow | A busy cluster waits 1 s before a preview, not 500 ms |
| A cluster with a stitcher at half speed recovered, and fell behind again a minute later | The planner tried it with 46% more streams, though its quota was plainly still halved | A member that still has few cores is tried only up to 70% of them |
| Trailing a late host cost much in calls and wake-ups | One step for each window, though nobody waits for it | The exact lane gathers four windows while it only trails a late host |

## Tried and dropped

| Idea | Result |
|---|---|
| A rank for the exact lane just behind fresh work | Queries were faster, but a saturated node gave the lane nothing. At three times capacity, the share of capacity that was stored fell from 68% to 56% |
| More linkers whenever the exact lane's linking is slow | Steps took 15 to 30 s, since each round waits for the busiest node. It now moves to an idler node instead |

## Figures

Real processes under CPU quotas, on a machine that was busy with other work. Each was run once.

| Case | Result | Target |
|---|---|---|
| Hosts that are always late | Answers 2.4 s old at p99. CPU 1.13 times calm, with 0.18 of a core each. Before windows were gathered it was 1.27, and two other runs were void for an unsteady calm | 1.15 |
| Three times capacity | 98% of capacity stored | |
| One of six stitchers dies, at 63% CPU | Answers up to 5.3 s old for about 10 s. Final again within 20 s | Missed |

Before that, about half of a late host's extra CPU was the kernel's, and writing waiting records to disk.

## Left to do

- A residue is one message, written at every step. So waiting hops are still dropped past 16 MiB on a connection, or 96 MiB on a linker. They should be stored once, by the window that they came in, and named by the residue.
- Stored blame still depends on load and on the number of stitchers. It is [sampled](detail-where-it-is-wanted.md), and its stacks folded, within a task, and a fresh window is cut into more tasks so that idle stitchers can help. The linkers would have to choose the sample, as they do for a preview.
- The lane does not look further ahead while clocks disagree.
- `otlp --provisional` still reads previews, and so gets only their sample early.
- Each job lists its streams' owners, which grows with the number of hosts.
- Linkers go through a step's rounds together, so the slowest sets the pace. We take that to be why a simulated cluster at 70% CPU does not catch up within 70 s of losing a stitcher.

## A lost letter stopped the seal for a minute

Two seeds had failed once and passed after unrelated changes: 37 of the random faults and 20725 of the room test. In both the seal stood for over 25 s with no failure, after lost messages, with several linkers. A throw-away scenario of short bursts of loss showed the same in 3 of about 200 seeds, and a list of the calls showed why.

A linker sends its heads to the first one, stores its residue and replies to the driver. If that letter was lost, its sender learnt so 2 s later, and had no step left to fail. The first linker waited for 60 s. Mostly a later step met the sender's failure, which hid this. None follows a driver's first step, or any step when memory is tight.

A linker now replies only once its letters have arrived. That costs no time, since they are quicker than its disks. On its own build, seed 37 shows such a failure with no step left, and passes with this change. The build of seed 20725 is not known, so there the cause is an inference from its options and log.
