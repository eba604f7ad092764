# Two copies without consensus

An acknowledged batch must survive any one stitcher, and count once. The usual tools are a consensus group
per stream or a ledger store with fencing and recovery. Neither was built: a batch has one writer and never
changes, so two copies cannot disagree. One can only be shorter. The protocol in
`docs/formats/replication.md` is what is left once that is used.

## One rule for every bad disk

A node can return with a torn tail, a flipped bit, an old snapshot or nothing. The plan was to tell these
apart and repair each. But an old snapshot cannot be recognised from the inside at all, so the node needs the
other copy's word anyway, and that answers the other three too. Hence: etcd names the *incarnations* that are
whole, any restart ends an incarnation, and a tenure with no running holder takes the longest of all its
copies. The log reader only has to yield valid records, and never decides what damage means.

The price is availability in one case. If a node has restarted and its partner then stays down, the stream
waits, though the restarted disk is almost surely fine. `drain --force` is the way out.

## The fence is not written down

Storage checks an epoch on each write and recovery read, and the obvious design syncs that epoch before it
answers. Here a node takes the epoch from its copy of the control state, and reads etcd before it serves, so
after a restart it knows an epoch at least as new as any that it was fenced with. Failover needs no sync.

## The state is one value

A key for each stream would need watches, and a seal that checks "no stream has joined" would need a second
revision. One compressed value is 28 KB for 1,000 streams, and any rule over it is one compare-and-swap.

The first sketch had each owner record its own recovery. Counted on paper, 31 owners that race for one value
move about 4 MB through etcd in each of 31 rounds, which is seconds on the test links. So owners put
proposals in their heartbeats, and the planner writes them all at once. In simulation, with 32 nodes and
1,000 streams, cutting the planner's own power took 3 changes of state, and every stream was acknowledged
again after 1.35 s, of which 1 s is the suspicion. Starting the nodes and opening all streams took 35 changes.

Heartbeats are between all pairs. A star around the planner would be cheaper, but sees no broken link between
an owner and its follower, and needs a second timeout when the planner dies. The cost is about 2,700 calls a second
for 32 nodes, against 20,000 for the batches. Sixteen idle stitchers used 2.3% of a core each.

## What testing found

- **A failed sync, then a kill, then a power cut lost acknowledged batches** in 6 of 20 seeds on one node. A
  segment whose sync had failed was already abandoned. But the next process read its last records from the
  page cache, synced the file with success, and acknowledged them as duplicates. Now a segment without a
  successor is rewritten at the start.
- **A read error at the start was taken for damage,** and a lone node gave up batches that were on its disk.
  The whole-cluster simulation found it. A read error now stops the node.
- A node that was drained while cut off from etcd stopped as failed, and so would have been restarted.
- A restarted node was marked down at once, because its peers' last beats still said that they could not hear
  it. Beats now name incarnations.
- Nine of the first 2,400 seeds lost data, and the test was wrong: it took a cluster for repaired while a
  tenure still named a wiped disk as a holder, and wiped the other.

After those, 10,000 new seeds of `RandomFaults.LoseNothingAndChangeNoRecord` passed. To see what such a pass
is worth, seven rules were removed, one at a time:

| Rule removed | Caught by 60 random seeds | By the scripted tests |
|---|---|---|
| A restarted owner compares its copy | yes | yes |
| Storage checks the epoch | yes | yes |
| A follower is level before it counts | yes | yes |
| An acknowledgement waits for the follower | yes | yes |
| A seal checks for new tenures | yes | no |
| The epoch is checked again after the sync | no | no |
| A new pair waits until etcd has recorded it | no | no |

The last two need a fault within milliseconds of another. Each now has a scripted test that fails without it.

A later change of timing made a seed lose three fetches in a row, and the stream stayed unrepaired for 22 s. Each had waited 7 s,
because its timeout allowed for 6 MiB. A fetch now carries at most 1 MiB.

## An operator's mistakes

Eight situations that no fault test had were each held for 25 s on one of three real stitchers under load, the disk's and the clock's through a preloaded
library. None lost an event or changed a result. Six were survived: a read-only disk, errors from every read and write, no free descriptors, a
clock a month ahead, a new address, and a copy of the folder started beside the original. Two stopped the seal of the whole cluster for as long as they lasted:

- **A clock an hour behind.** Collectors outvoted it, so its streams' batches were all too early, and after `--silence-limit` healthy hosts would have been retired.
  Marking such a node down would cost a third of a small cluster for a fault that needs no data moved. Beats now carry the clock, and a node that is over 1 s from
  the median uses that. A late beat can only make the median slow, which is the safe side.
- **A wrong `--advertise` on the lowest id.** Only the lower of a pair called, and a reply counted as a beat, so that node was never called and never missed.
  The simulator's one-way blocks could not show it, as they also stop replies. Calling both ways would double the beats; a call back every 2 s adds a tenth.

## The tests of each promise and trap

`Trap` tests are in `src/cluster/ingest`, and `Scenario`, `RandomFaults` and `PlantedBugs` in `lab/sim`. `test_` names are in `tests/`, where
`test_faults.py` checks all five [promises](../../docs/promises.md) on real processes.

1. traps 1 to 10 below; `RandomFaults.LoseNothingAndChangeNoRecord`; `MetaStore.EveryNodeStopsIfItHasGoneBack`; `PlantedBugs.ADuplicateThatIsCountedIsCaught`.
2. `RandomFaults.BreakNoPromise`; `DeepAuditTest`; `Slicer.NonsenseBalancesAndRestores`; `test_a_drained_node_leaves_and_the_deep_audit_matches_the_recordings`.
3. traps 11 to 13; `PlantedBugs.AnEarlySealIsCaught`; `Scenario.ALateHostIsNamedAndHoldsUpOnlyTheSeal`; `Scenario.WithoutEtcdAnswersStayFreshAndProvisional`.
4. trap 15; `JoinTest.BlamesThreeTiersWithoutComparingClocks`; `test_tiers_must_add_up`.
5. trap 14; `Overload`; `Cap`; `python3 -m lab.faults.memory`; `Ingest.AReplayFarLargerThanMemoryAndDiskRunsAtFullSpeed`; `Shipping.AFullSpoolBecomesACountedGap`; `test_a_frozen_collector_counts_what_it_loses`.

Ways in which other systems have broken such promises. `build/test/ingest_test --gtest_filter='Trap7.*'` runs one.

| | Trap | Here | Test |
|---|---|---|---|
| 1 | Acknowledging from the page cache | Files and new folder entries are synced on two nodes first | `Trap1` |
| 2 | Retrying a failed sync | That segment is never written again, and is rewritten at the next start | `Trap2` |
| 3 | A batch's identity changes or repeats | A random stream id and a sequence number; the same bytes each time | `Trap3`, `Shipping.ACloneOfTheSpoolLeavesTheOriginalAlone` |
| 4 | Forgetting duplicates | High marks are kept in etcd | `Trap4` |
| 5 | Taking a timeout for "not stored" | A batch that was sent is kept until its outcome is known | `Trap5`, `Shipping.AFullSpoolBecomesACountedGap` |
| 6 | An empty disk under an old name | Disks have ids, and no restarted one is trusted alone | `Trap6` |
| 7 | Taking damage for a torn tail | Both only make a copy short, and the longer copy wins | `Trap7`, `RecordLogTest` |
| 8 | A lease as a lock | There are no leases. Every write and recovery read checks an epoch | `Trap8` |
| 9 | Counting replies from replaced nodes | A new pair acknowledges only once etcd records that it is whole | `Trap9` |
| 10 | Saving position and results apart | A checkpoint holds its position, and the rest is replay | `Trap10`, `PowerCuts` |
| 11 | Reading silence as progress | Only a batch moves a stream | `Trap11`, `test_an_idle_host_sends_progress` |
| 12 | A dead or new host, and "every host" | The roster is in etcd, and the seal checks it | `Trap12` |
| 13 | Progress that outruns data | Only acknowledged batches are sliced, and a fast clock is refused | `Trap13`, `FinalGoal.NeverPassesTheClock` |
| 14 | Buffering a lag in memory | Records spill, and a reserve is kept for the late host | `Trap14` |
| 15 | A sum that is true by construction | Blame is graded against the applications' own truth | `test_planted_wrong_join_fails` |
| 16 | Trusting the simulator alone | Real processes are harmed too, and bugs are planted | `Trap16`, `PlantedBugs`, `tests/test_faults.py` |

## A move without etcd

A test with etcd away had been narrowed to one node, because with three a stream stood still. The planner had just moved it, and a move needed etcd twice more:

| Stall | Options | Chosen |
|---|---|---|
| The new pair acknowledged nothing until etcd had recorded it | Roll the move back, which needs etcd too. Add the third copy in one version and switch in another, which only moves the gap | Until the record, the owner also keeps the earlier holders level. Whichever set etcd names then has every batch |
| Only some nodes had read the new version, so they refused each other's epochs | Accept an older epoch, which gives up the fence | A node that cannot reach etcd gets the stamp, seal and changes from a peer. They were committed, so the source does not matter |

The seal travels with the state because a tenure that has left the roster is only safe to forget under the seal at which it left.
A drained node now leaves only when all have seen the state that frees it: as planner it once recorded the move, removed itself and ended before anyone knew.
A failover still waits for etcd, as it must. `Trap9.AMoveGoesOnWithoutTheMetaStore` takes etcd away at 30 instants of a drain, and then wipes the owner.
