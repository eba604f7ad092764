# Why the suite's causes got too small a share

## The problem

About one in nine of the suite's incidents had the right place, but too small a share or the wrong kind. All 110 were recorded twice, on a machine with a load of 1 to 4 for each CPU, and each miss was traced.

## What stitch had wrong

| Scenario | Cause | Fix | Share, on the same recording |
|---|---|---|---|
| `postgres_commits_slowly`, `pages_come_from_disk` | A lock gives way to the disk that its holder met, if that holder serves requests. That went by the holder's id, which a summary keeps for only some threads | For a disk, the name will do | `lock` first, to `disk` first |
| `go_throttled` | The time between a quota's stops stayed a nameless wait. A connect that ended while its goroutine was throttled was `unknown` | Both are the quota's | 0.82 to over 0.9 |
| `puma_interpreter_lock` | [Too few waits showed the lock](../slicer/locks-by-facts.md) | | `wait` to `lock`, 0.98 |
| `pgbouncer_pool_exhausted` | A connection that idles in a transaction passed for free, so the pool did not look full | The framers tell of open transactions | 0.60 to 0.98, recorded anew |
| `messy_hang_beside_a_usual_one` | A process that exits closes its call a moment before its request, so the call was not what the goroutine awaited | It is, within an eighth of the wait | Wrong to right |
| `neighbour_takes_a_go_services_cpu` | The carrier that runs a goroutine had slept. Another, which would have woken it, was the one evicted | A process remembers its carriers' long evictions | No holder, to the neighbour |
| `moved_by_deploy` | Not the deploy. Waits for a CPU had moved between tiers, and what they gained was taken from the cause in proportion | Small ones that have not doubled give way first | 0.88 to 1.00 |
| `table_lock_behind_pgbouncer`, `slow_name_server`, `java_grpc_monitor`, `uvicorn_lock`, `pages_come_from_disk` | Herds: see below | | 0.77 to 0.89, to over 0.9 in one run or both |

### Herds

A stall lets thirty requests go on at once, and they queue for Python's interpreter lock. That took 10 to 20% of the rise, as a cause of its own that nobody could fix.

No recorded edge leads from such a wait to the stall. So it is given to the stall only as inferred, and only if it is among a tier's own requests, at most half as large, in a tier that the stall holds up, and that tier has neither half as much load again nor three times the computing. A queue with no holder was included at first, and `Why.LeavesWhatRoseNearbyItsOwnShare` rightly objected. Waits for a CPU stay apart too, since a neighbour may be a true second cause. On 150 made-up histories, two broke a rule both with and without this.

## What the scenario had wrong

`puma_workers_linger` had a second cause that nobody meant: its report thread computed under the interpreter's lock for any setting but "lock". Without that the share is 1.00.

## What the machine did

The grader takes a sole incident to have made the whole rise. These are the means of the requests around p99, with the time in which they or their holder could run but had no CPU.

| Scenario | Answer | Baseline | Range |
|---|---|---|---|
| `python_lock` | No rise | 122 ms, 100 with no CPU | 123 ms, 85 |
| `lock_behind_jdk_client_futures` | No rise | 2,991 ms, 1,673 | 918 ms, 651 |
| `lock_behind_netty_client` | 0.69 | 5.6 ms, 4.1 | 168 ms, 165 |
| `cheroot_interpreter_lock` | 0.42 | 10 ms, 5.4 | 108 ms, 28 |
| `full_worker_pool` | 0.83 | 10 ms, 6.0 | 107 ms, 21 |
| `go_read_write_mutex` | 0.88 | 2.7 ms, 1.9 | 95 ms, 14 |

`table_lock_behind_pgbouncer` had 0.33 once because `why` chose p75, and has 0.89 at p99. Each in the table was right in its other run, but for the JDK's client, which was starved in both.

## Other true second causes

- `go_throttled`, 0.87 once, and `uvicorn_lock`, 0.84 once: the backlog's connections made the table of descriptors grow, and the kernel stalled the thread for 17 ms. The answer lists that, with its reason.
- `worker_behind_a_list_sleeps`, 0.80 once: in the request that was read, the kernel reported neither the wake nor the switch that ended the worker's sleep. That time stays a `wait`.

## Not mended

- `redis_saves`, 0.47 once. In a backlog of 3 s, 28% stays a wait for a pool whose users were in calls. Treating those as unfollowed waits of that pool gave 0.48: the time only moved to what the pool's other users were waiting for, and was left out.
- `lock_blocks_event_loops` once had 0.54 as direct, where 0.41 was logged. `hot_lock`, `network_delay` and `lock_behind_go` each missed on the overloaded machine too, and were not traced in full.

## The count

| Recordings | Right before | Right after |
|---|--:|--:|
| Seed 3801, 110 runs. Two were recorded anew | 93 | 104 |
| Seed 3802, 109 runs, of which the first fixes were not tuned on any | 90, with the first fixes | 96 |

Six of them are now in the corpus.
