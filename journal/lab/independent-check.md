# A checker that knows only the manual

The fault rig and the simulation were written together with the system, so they could share its blind spots.
`lab/witness` was written from the manual. It records first and judges afterwards, so a changed check can be tried
on old histories.

## What it found

Seeds 2 to 6, with about 135 faults each. No event was lost or counted twice, and no final window or request changed.

| Finding | How often | Outcome |
|---|---|---|
| A stitcher left out a window that another had called final: by 0.1 s after a one-way cut, and by 4.7 s while cut off from everything | 2 rounds of 20 | It now reads the seal from etcd when a member is silent. The lag with neither in reach is a stated limit |
| `results_lost` was true for a second, on a wiped stitcher that returned together with a killed one | 1 of 20 | It must now last 5 s |
| `deep-audit` failed within `--keep-events`, often with no word that batches were missing | 9 of the 10 rounds with several harmed disks | Not mended. It is a stated limit, and the check now excuses it |

The deep audit failed only for ranges after whose start two or more disks were harmed, and in none of the five rounds
with one. That fits batches that are no longer needed not being copied again.

Of four later runs (seeds 1, 7, 2, 3), one failed. After every stream had closed and before the
last windows were sealed, `why` cut its range off at the seal and called the verdict final. The same question 0.6 s
later gave another final verdict, with 108 requests instead of 97. Such a verdict is now provisional until the last
stream is sealed.

## Wrong guesses

- The relay first found its caller in `/proc/net/tcp`. With 30,000 sockets a read took 0.2 s. After all members were
  killed at once, their retries outran it: 1,400 threads, and a cluster that seemed never to recover. One `sock_diag`
  lookup for each connection cured it.
- Deep audits of neighbouring ranges were expected to tile a stream. They take whole batches, and so overlap. The check
  now wants the same owner for each shared event.
- One listing of a window was expected to be all final or all provisional. A slow one that is sealed between two pages
  had 205 provisional requests and then 6 final ones, where the final window has 202. Each was flagged rightly. Such a
  listing's final requests are now checked one by one.

## The repeat on the last commit

Seed 41 passed and seed 42 did not: a final `why` over a range with no request changed. Its figures were the same, but its
note quoted the span of all results, which keeps growing. The note is now given only with a provisional answer. The check
was left as it was.
Seeds 42, 43 and 44 then passed, with 405 faults among them.

## After the speed work

A new transport, direct writes, one-way letters and rolled-up heads had all landed within an hour. Seeds 201 to 203 passed
as the checker stood. But that said less than it seemed to:

| Gap | How it showed | Added |
|---|---|---|
| Only writes of 32 KiB or more pass by the page cache | A host of 15,000 events/s sends about 6 KB a call | Two rounds at 100,000 and 150,000 events/s a host |
| A kill keeps unsynced writes, and the simulated disk has no `O_DIRECT` | By reading | Real ext4 and XFS on loop devices, shut down with no flush |
| The relays delayed bytes, and never lost a letter or cut a frame | By reading | Connections that break in mid-message, under TLS |
| No reader asked what the rolled-up heads and the one-round `show` answer | By reading | `short_cuts_agree` |

To see that the power cuts bite, the stitchers were run with an `fdatasync` that does nothing. Seed 204 then failed three
checks: 24.1 M events were acknowledged, and the cluster counted at most 17.4 M. With the real one it passed.
The disk's unit tests also pass on ramfs, which refuses `O_DIRECT`. This kernel's tmpfs takes it, and so tests no fallback.

No check failed on the product. Three faults were found beside the checks.

**A spool that the cluster never saw was booked `late`.** The next collector's own stream reached the roster first, since
the old one had a file to read, and the seal jumped to its start. The first attempt to show it failed, 6 times of 6: with
a healthy cluster the old stream arrives before anything is sealed. With the stitchers paused for the new collector's first 4 s, the
whole spool was late in 9 runs of 9. The first call now waits until every inherited stream can be named in it: 0 of 9.

**A refused spool kept the live stream from its owner.** All questions share a call, and a refusal is of the whole call. So a spool
that a wrong wall clock had dated in the future would stop the live stream at its next failover, and with the change above
from its start. After a refusal, streams are now asked about one at a time. This was found by reading, and shown against the stand-in cluster.

**After `stitch etcd --recover`, one of two members that joined together ended.** The history had an `exit` that no check
judges, since a supervisor restarts etcd. A loop of recoveries gave the rates:

| Version | Recoveries | Went wrong |
|---|--:|---|
| As it was | 24 | 3: a lone member added both at once, and the first one's list was short |
| List the members again after the addition | 59 | 3, and worse: both started, and each waited for the other's list, 10 s at a time |
| Take turns by a lease, which leaves the revision alone | 93 | 1: the second asked the first for a list that it did not have yet |
| Also wait until the others list the newcomer | 151 | None |

**A wrong suspect.** One round of the fault rig had lost all three etcd members while they were paused. A paused Python process
that logs its signals gets `SIGHUP` from the kernel when the shell that started its group ends, and running ones of that group get
none. The rig's cluster did the same, and not under `nohup` or `setsid`. The product has no part in it.

## Clocks, pages and memory

Paging, the memory bounds and the handling of wrong clocks came after the last run. Seed 901 passed as the checker stood, but it
had no fault that reached them. With four more rounds, the first run with a wrong clock lost results within 12 s.

| Finding | Outcome |
|---|---|
| One stitcher's clock stepped back by 40 days. A second later, all results so far had expired | A block was dated by that clock. It is now dated by the cluster's, and never before its window |
| That left a hole: with one stitcher down the cluster's clock is the slower of two, and a replay's windows are old. Suspected from the manual, and shown in 1 of 3 pairs of slow and dead stitcher | Results are dated by the upper median of the clocks as last heard. The fastest would do too, but then one fast clock stops all expiry by age |
| Under that slower clock, a stream that looked for its new owner was refused as too early, which ends a replay | Only streams that join the roster are refused so |
| A stitcher told collectors its own clock, even when it knew that to be wrong. Found by reading, and shown in the simulation | It tells the cluster's. A collector follows a rise at once and a fall at 5%, so an error of a day would have lasted twenty |
| A replay that was run again paced the batches that were already stored. After five kills it was still not done 90 s after the load's end | It skips the wait for those. The first attempt took the position from the roster, which has only a tenure's start; the owner's first answer has the rest |
| Seed 909: after a killed collector, one wiped disk and a restart of every stitcher, the deep audit gave no verdict on any later range. A script showed it in 1 run of 6 | Only the owner wrote down how a tenure ended. Without its disk the stream seemed open, and so cut short. The follower now does too: 0 of 9 |

No event was lost or counted twice, and no final answer or paged list differed.

The checker itself was wrong about these, and the manual now says the first three:

- `status` has a state `retiring`.
- It drops a stream once its windows are final. So a killed collector's events are counted in the raw batches instead.
- The deep audit lists shed hops as `unclaimed`, where `audit` says `over_limit`.
- Late events are `open` in the deep audit of their own range, since they are settled when they come.
- With `--list`, it may print some runs before it finds that it can give no verdict.
- Stalled readers asked for a window that had not yet begun, and rightly got an empty list.

To see that the new faults bite, they were run on commit 3339037. `goes_on` failed for a stitcher that could not be called, the slow clock ended
the sender, and the killed replay did not finish. A hundred stalled readers took it only to 450 MB, within the limit of 544, so there are now 200:
those took it to 509 MB in one run and 866 MB in another. The mended stitcher peaks at about 100 MB.

## A correction that was too loose

Seeds 931 and 932 each failed `deep_audit_agrees` in `hosts`. A late silence had kept the real collectors running past the fleet's end, by 29 s in
the first, so the checker asked about a simulated host in a range where it had no events. The refusal was right.

| Excuse that refusal | Result |
|---|---|
| If `--input` has nothing there either (49b5877) | The same two histories pass. But `--input` runs the same code, and is also empty whenever it fails: three doctored histories with a wrong refusal passed |
| If also no verdict was printed, and the range begins after the last recorded window (b6db870) | Those three fail again. Kept |

The histories of 931 and 932 had been deleted by then, and 933 met no such range. So only a doctored history shows that the kept form excuses it.

On commit 913cc6b, with ten rounds, the three runs were:

| Seed | Faults | Answers | Events | Violations as run | With the checks of 49b5877 |
|---|--:|--:|--:|--:|--:|
| 931 | 295 | 73,520 | 255 M | 1 | 0 |
| 932 | 289 | 71,661 | 255 M | 1 | 0 |
| 933 | 282 | 72,072 | 254 M | 0 | 0 |

Stitchers with `--memory 64M` used up to 141 MB in those runs, which nothing forbade then.

## After the join, the roster and memory were rewritten

Seed 1601 passed on b542a34 as the checker stood. But it never compared a provisional answer with anything, and allowed memory 10% over, in one round with
plenty. Its late host was always a callee, and no host died for good. Four rounds and five checks were added. The check on previews, tried on the histories that had just
passed, failed every one of the eight.

| Finding | Outcome |
|---|---|
| A root that ended in a window's last 20 ms was previewed in the next window, under an id that never became final | Mended in 6f01991. The same seed then passed |
| After a kill and a short split, `crowd` previewed 750 callees of open requests as requests | Mended in the same commit. That round has shown no provisional request since |
| After the upgrade from 0.1.0, 585 requests differed from `--input`, to the end of the run. Nearly all had lost a lock's address, and none of those sealed before had | The conversion of checkpoints skipped what slicers had learnt about futexes. Mended in 62c6d60; the same seed then passed, with 90 s of load |
| With `--memory 64M` and the overflow file in use, resident sets peaked at 84 to 101 MB. In samples, at most 43 MB was anonymous | Open |
| With the first of these mended, a new cluster's first window was previewed with 117 requests where 114 were made. No host was late | Nothing has been learnt yet about who calls whom, and the wait at a window's edge had covered that. Open |
| A final verdict about a range before any results quoted the oldest result's time, which moved | The same mistake as under "The repeat on the last commit". Mended in ae7c209; the same seed then passed, with 90 s of load |

No event was lost or counted twice, and no final answer changed. Four hosts that died 3 s apart held up the seal for 20.2 s after the last death, with a limit of 20.

The rounds themselves needed care:

- When the limit on waiting hops was raised, `crowd` shed nothing and still passed. A run that sheds nothing must now equal `--input`.
  With 2,500 threads a host in place of 1,000, each window's join took about 4 s from the overflow file. Only 29 of 130 s were sealed when the checker gave up, and nothing had been shed yet.
  The round keeps its 1,000, so none sheds.
- `cap` first had requests of 10 s. Listing and auditing 360,000 of them on starved stitchers had not ended after nine minutes. With 30 s it overflows about as much.

### Tests that changed with the code

Each removed or changed assertion since 0.1.0 was read, and the doubtful ones were run with their old values.

| Test | Change | Outcome |
|---|---|---|
| `History.FindsHalfASecondEvenInALongHistory` | A rise of 10 ms became one of 200, and the shortest history went | 25 ms is no longer found, and 50 is. It now has 50, and that history again |
| The grader of verdicts | A sole incident need no longer have 90% of the rise, so the benchmarks checked no share | The fleet's truth now gives a share of 1 |
| `Why.KeepsAQueueThatTheLockDoesNotAccountFor` | Two of three workloads were eased | The old ones fail, by the new rule that a quarter of a pool's wait brings its backlog with it |

### The repeat on the last code of 0.2.0

Seed 1602 at fce34c8, one round on each of 14 idle machines of eight cores. `replay`, `one_disk`, `live`, `overload`, `tls`, `lists`, `clocks`, `hosts`, `churn`, `previews` and `upgrade` passed.
`crowd` failed `memory_is_bounded`, as expected. We had allowed too little time for `cap` and `power`, which were stopped before their verdicts. So the mend for a new cluster's first window
(hold back a root in a window's last 20 ms while nothing is known of who calls whom) has a unit test, and the round that found it has not confirmed it.

The grader of graphs was changed too. A server logs a hop as it replies, so the calls of a hop that hangs had no true parent, and counted as wrong proven links. They are now left unjudged. The checker
pointed out that this also excuses a true root that is put under a hung hop; that is still so.

## The check as a mere client

The rounds start their own stitchers, so they could not run on separate machines, in cgroups or at a set share of the CPU. `lab.witness.client` only sends and asks, and someone else causes the faults.

- **It sends all of the load.** A generator beside it would have been simpler to size, but closed streams leave `status`, so nothing could have said whose events a total held.
- **It reads finals as they come.** At 70% of five cores, graphs outlast their seal by a minute or two on a small disk. A list at the end would have compared almost nothing.
- **Only one small fleet is compared with `--input`.** The bulk is judged by counts: events, and requests that begin at a gateway and behind it.
- **It does not know the faults.** So it cannot say that a final window shows on every stitcher at once, and ages are those of a client that may ask any stitcher.

Its first rehearsal found 13,377 final requests where 5,452 were made: a dead host's calls became requests at its callees. The benchmark of churn had not seen this, since it holds previews against finals.
After the mend the check still failed. All simulated fleets had the same addresses, so the dead host seemed to be traced again. They now have a `--network` each.

`power` had spent most of its time in deep audits, one after another. With six at once it passed in 358 s on a crowded machine (seed 1701, 23 faults).

### What a second reading found in the same round

| Where | Fault | How it was found |
|---|---|---|
| `bpf/stops.h` | Every parent of a `vfork` was called frozen. The kernel sets `task->frozen` for that wait too | Reading against `wait_for_vfork_done`, and then a recording |
| `stacks/inlined_calls.cc` | libdw expands a unit's whole line table to name one file: 8 MB of it took the collector from 252 to 1,135 MB | A program with a padded table |
| The same | libdw reads past a string section that does not end in a zero | 40 s of `binary_fuzzer`, which `make sanitize` only replays |
| `join/blame.cc` | Two new rules ran when a graph was read, and so changed requests that an older release had made final | Real recordings stored by 0.2.0 and listed by both. The round `upgrade` passed, since simulated fleets meet neither rule |
| Summaries | `hops` came to count all hops and not those on the critical path, under the same version | Reading |

The fuzzers of framers (1.2 M inputs, now with MySQL's packets), batches (390,000) and the slicer (57,000) found nothing.

## Seed 2801

All rounds ran three times, on three commits.

| Found | At | Then |
|---|---|---|
| `cap`: a late host's local callees as provisional requests | d8eb0ef | Mended in 957545c, but for a case that the limits give |
| `overload`: a final window listed 9 of its 75 requests, with no note | d8eb0ef | Its graphs had expired during the read, which a partition had made last 3 s. A window that falls short now makes the list ask again what has expired |
| `live`, `upgrade`: an id that never became final | d8eb0ef | A mend was [taken back](../join/sealing-as-it-stands.md#not-done). The third run happened not to meet it |
| `live`: one period with two p99s | c7bcc7f, and the last run | Not mended. In the one that we opened, a hung request counted in the range's p99 and not in the baseline's. The check takes the two for one figure, and was left as it is |
| `crowd`: not settled in 90 s | All three | Not mended. Keeping resident memory under the cap made the overflow file slower |

The reader of the code also found that a `vfork` parent was called frozen, that two new rules of blame changed requests which were already final, and two faults in the reading of DWARF. Those were mended.
One finding stands: some waits for a CPU go to the tier's own code by estimate, marked `inferred`, with no recorded edge.

## Seed 3101, with nothing excused

Three things had been eased after they failed, and were put back.

| Eased | Now | Result |
|---|---|---|
| A deep audit needed no verdict after two harmed disks | That fails a check of its own | `previews` and `lists` failed it. Once spent batches were copied again, both passed |
| `crowd` kept 1,000 threads a host | `throng` has 2,500 | 21 of 130 s were sealed when the checker gave up, and one window's join took up to 48 s |
| `cap`'s requests went from 10 to 30 s | `rush` has 10 | Its replay did not end |

The harder loads are new rounds, and not the old ones changed back: a round that does not settle compares no last answers, and the lighter ones may yet get that far.

The rounds ran one at a time, on several commits, on a machine at a load of 15 to 65.

| Found | Then |
|---|---|
| `crowd` and `cap` did not settle either, `cap` in two runs of two | Open. `cap` passed on an idle machine with seed 2801, and we could not tell the load from a change in the code |
| `upgrade` from 0.2.0: a final request's holder went from `qtp527446182-20` to `*-*` | A new rule hid users' data in old threads' names. It was narrowed, and the round no longer shows it |
| `upgrade`, three runs of three: a frozen collector's last request changed its id, and once its window | Open |
| `upgrade` from 0.1.0: one request, 4.5 s before the upgrade, had eight `inferred` links that both releases prove from the recordings | Nothing else in it differed. Probably it was under way in a converted checkpoint. It is a stated limit |

The fault rig passed 24 rounds with 513 faults, from seeds 3100 and 3200.
