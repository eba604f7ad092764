# Simulating whole stitchers

## Design

- **A crash in the middle of a job.** Throwing from the fake disk would unwind through product code that a real power
  cut never runs. The machine gets a copy of the disk instead, and the dead process finishes its job unheard, on the old one.
- **The oracle is not a clean cluster.** It is one slicer per host and one partition, with no cluster code, so a bug that
  also spoils clean runs still shows. Each final window is compared when it is first seen.
- **Destroying a disk is gated by the product's own status.** The first version worked out for itself whether everything
  had two copies. Using `repairing` tests the signal that an operator relies on.
- **Each seed uses only a few kinds of fault,** so that a rare kind gets many turns in some runs.

## What it found

| Seeds | Bug |
|---|---|
| 4 in 760 | A read error at start was taken for a torn log, and a lone stitcher gave up acknowledged batches |
| A scripted case | A collector whose stream never moved was stranded once all its seed stitchers were replaced |
| 1 in 4,000 | Summaries differed between stitchers when a series was split over two holders |
| One slow seed | The mend for that made a call for every 4.5 hours since 1970 |
| 3 in 10,000 | Timeouts grew to minutes after quick failures |

Twice the rig was wrong. It took a drained node that had been cut off, and so ended with "removed", for one that should
have stayed. And it did not restart a stitcher that ended itself over a damaged checkpoint, as a service manager does.

## What it did not test

The first workloads were meant to leave residues at the seal, through requests that stall for 500 ms. A case that deleted
every residue still balanced: the stall comes before the call, so all hops end together. Thousands of passing seeds had
hardly exercised the residue. Hosts' clocks are now skewed by nine tenths of the bound, and a planted bug that drops the
residue keeps that honest.

So bugs were also planted in the source, one at a time, against 150 seeds:

| Change | Caught by |
|---|---|
| Seal without the slower half of the hosts | 150 seeds |
| No sync of the folder for a new file of results | 4 seeds |
| Era ids that repeat | A seed, and then an invariant |
| One copy of results before the seal | 1 seed, as repair hides it within a second. A scripted case now destroys each disk at a seal |
| No checksum on reading results | No seed. Two scripted cases |
| No check for a duplicate batch | Nothing: the check of event numbers refuses the batch too. With both gone the run aborts |

Random faults are weak where a fault needs a quiet cluster first, so flipped bits rest mostly on scripted cases.

## What each seed draws and checks

Each seed draws one to seven kinds, and they overlap. It also draws two cores, little memory, a short silence limit, no kept events, or a fast replay of
year-old streams. A stitcher that ends itself over a fault that was put into its disk is started again after a second, as a
service manager would. Any other such end fails the seed.

| Promise | Check |
|---|---|
| Counted once | Collectors, the log and the ledger all count the events that were made, and the ledger's sum of their identities is right |
| One owner | Graphs and unmatched sets add up to the same set. The stored graphs are those that the heads count, each once |
| Final never changes | Stitchers are asked throughout the run. No window is final before each host has sent it, and every final digest equals the clean run's. At the end all stitchers give the same summary, byte for byte |
| Blame adds up | For every stored request |
| Limits | No disk passes `--disk`, and the ledger's losses are the streams' |
| Status | No stitcher says that results are lost, or ends itself without cause |
| Recovery | Within 120 s of the last fault, everything is acknowledged and sealed |

`PowerCuts` cuts all power before each write of a short run in turn. `Scenario` scripts what must hold during a fault:
fresh answers after a death, with a late host and without etcd; a late host with full disks; a retired host that
returns; a rolled-back etcd; replacing every stitcher; and the loss of both copies.

`Overload` starves the stitchers of CPU and disk. In `src/cluster/ingest`, `Scale` runs up to 128 stitchers and 10,000 hosts with a model in place of the join.

`PlantedBugs` shows that the checks can fail. From outside the product it skips the syncs of batches, graphs or
residues, drops a residue, takes silence for progress, and has a batch counted twice.

## Seeds that give hosts up

In 15% of seeds the silence limit is 2 s. Which hosts are given up then depends on timing, so those seeds skipped the check for early seals and the comparison with a
clean run: the two that matter most there. The checker now reads the tenures and seals from the fake etcd's writes, and slices and joins exactly those with no cluster code.
A window may be final before a host has sent it only if that host's tenure was ended, or begins later.

One of the first 300 seeds failed, and the checker was wrong: a tenure can end and leave the roster in one version.
After that, 800 new seeds (`--seed 70001`) passed.
