# The first release's performance, as its manual gave it

```
python3 -m lab.bench                       # four cases, with every graph graded against the truth
python3 -m lab.bench --cases live --hosts 360 --nodes 8 --seconds 70 --kill-at 25 --quick
```

CPU is user and system time of all stitcher processes, with two synced copies, the join and stored
results; etcd's is left out. `--quick` checks the audit and the verdict but not each graph.
[The collector](../../docs/collector.md) has its own page, and disk per day is under [retention](../../docs/operations.md#retention).

## Inputs

| Input | Events and hops a request | Markers | Socket, futex and scheduler events | Gap p50, p90 | Bytes an event |
|---|---|--:|---|--:|--:|
| `fleet`: simulated | 2,250; 11 | 24% | 5%, 16%, 8% | 1.8, 5.9 µs | 1.44 |
| `lean`: simulated | 100; 3 | 59% | 25%, 14%, 18% | 1.5, 5.9 µs | 1.68 |
| `real`: nginx and the payments application, by host | about 90 | 80 to 95% | 48 to 57%, 0 to 15%, 17 to 34% | 1.8 to 2.8, 15 to 21 µs | 1.5 to 1.9 |

`stitch-lab profile PATH..` prints the mix. Markers are the events that the slicer must read one by one; it takes
the [quiet ones](../../docs/formats/batch.md) in bulk. **So speed depends on the mix, and the fleet shape is by far the cheapest: plan with
`real`** unless your hosts make mostly file and other plain calls. The target of 3 bytes an event is met under load. A
host that is nearly idle sends about 3 KB/s, which is more than that for each event.

## Events per CPU-second

Three stitchers on an otherwise idle 32-vCPU AMD EPYC VM, replayed at full speed. Medians and ranges of
three runs, alternating with the first whole version:
`python3 -m lab.bench --seed 421 --truth-every 100`, with `--seconds 10` for `lean` and 15 for `real`.

| Input | Target | First version (3251b4e) | Now (168de5b) | Now, on a second VM |
|---|---|--:|--:|--:|
| `fleet`, 60 hosts | 10 M, then 20 M | 10.4 M (9.4 to 11.0) | 21.9 M (21.8 to 22.1) | 23.3 M (22.6 to 23.6) |
| `lean`, 12 hosts | 4 M | 4.4 M (4.2 to 4.5) | 6.8 M (6.5 to 7.2) | 7.2 M (7.0 to 7.6) |
| `real`, 5 hosts | 4 M | 2.4 M (2.2 to 2.6) | 4.6 M (4.4 to 4.8) | 4.1 M (4.0 to 4.2) |

Every graded graph of the present version was exact: 1,594, 3,588 and 119,581 a run. `real` has no planned incident, and one of its six runs
failed the benchmark's check because `why` blamed a wait for CPUs. The clients' own p99 had risen from 2 to 37 ms in that run.
The `lean` and `real` replays last under a second, so they are noisy.

1,000 hosts cost 1.12 times (1.09 to 1.19) the CPU an event of 100 hosts, against a target of 1.25: 16.8 M and 18.7 M.
Those are medians of five runs of `--cases fleet --hosts N --seconds 10 --nodes 6 --quick --seed 411` on another such VM, with the data on
tmpfs (2874830). The VMs differ: on a faster one, an older commit gave 25.9 M for 100 hosts, and on this one 18.2 M.

## Separate machines

The stitchers have 2 cores each (`--memory 4G --disk 7G`), with one etcd member. They are AMD EPYC VMs whose speeds differ by
up to two times, and vary between runs. Their network is tunnelled, which about doubles the CPU that each node uses. Other machines
each ran `stitch-lab fleet --hosts N --prefix NAME --cluster ADDR`, so a request stays within a group of 47 to 77 hosts.
`python3 -m lab.bench.watch ADDR SECONDS` timed whole commands. Each load ran once, and lost one stitcher for good near its middle.

| | Target | 611 hosts (168de5b) | 1,001 hosts (913cc6b) |
|---|---|--:|--:|
| Events and requests a second | 180 M; 300 M | 182 M; 81,000 | 299 M; 133,000 |
| Held, on 64 cores | 10 minutes for the first | 16 minutes | 8 minutes |
| Events made, acknowledged, and audited once | All | 175,058,393,195 | 143,385,387,771 |
| Cores that the stitchers used | | 11.1 | 17.1 |
| Events per CPU-second | 10 M, then 20 M | **16.4 M** | **17.5 M** |
| From a request's end to an answer, p99: before the loss | 2 s | 1.84 s | 1.99 s |
| In the minute of it, and after | 5 s; 2 s | 2.3 s; 2.00 s | 3.9 s; **2.14 s** |
| From a window's end to final, p99: steady, and in that minute | 5 s | 1.6 s; 2.0 s | 1.8 s; 4.0 s |
| `why` over the last 15 minutes or all there was, p99 | 250 ms | 73 to 223 ms | 185 to **258 ms** |
| `show`, p99 | 100 ms | 27 to 49 ms | 54 to 77 ms |
| Resident memory of a stitcher, after a minute and at the end | 512 MB, and 8 MB a host | 90 to 121; 102 to 151 MB | 113 to 135; 102 to 157 MB |

- Bold figures miss a target; the events per CPU-second miss only the second. The two seconds are met or missed by a few percent, and the timing polls only every 0.1 s.
  Ranges are over parts of the run. No final window changed, no question failed, and no event was `unclaimed`.
- In the first run, 92% of the requests took 500 ms for a minute before the loss, and `why` named
  the sleeping tier. It also named a later lock and its holder, with a share of 100%. The second run was calm, and got no culprit.
- `python3 -m lab.bench.sample` graded 129 requests from two seconds of that lock, and all were exact.

### Real hosts

988 one-core and larger VMs each ran one server of the payments application under its own collector (6e247d6), with
`python3 -m lab.bench.host`, into eight stitchers. Every second clock was moved 5 ms from its neighbour's, beyond their
own differences. One order host was cut off from the stitchers for 30 s, while a thread on one of the 330 ledgers held a lock.
The load was light: 6,600 requests/s and 0.8 M events/s for 75 s.

| | Measured |
|---|---|
| Events that the collectors made, and that the audit holds | 64,031,301 both, none lost |
| Graphs exact, of one request in 20 | 24,676 of 24,676 |
| The verdict, while the host was cut off | The true lock and holder at 98%, provisional and naming that host |
| The verdict afterwards | The same at 100%, final |
| From a request's end to an answer, p99, throughout | 1.6 s |

## Memory over an hour

`python3 -m lab.bench.soak` ran 30 live hosts into three stitchers, with questions throughout. It allows a rise of 10% from the second quarter
of the hour to the last. These are the largest stitcher's MB, by quarter:

| Machine | Heap | Anonymous memory | Soak |
|---|---|---|---|
| 8 cores of its own (168de5b) | 36, 35, 36, 37 | 65, 67, 68, 70 | Passed |
| 32 cores, shared with builds and tests (2874830) | 32, 33, 35, 38 | 60, 64, 68, 71 | **Failed** |

The heap moves by about 2 MB with each compute thread that a busy spell starts, and a cache of 2.5 MB fills during the first hour.
A slow rise remains in both runs, and no longer one has been made.

## Sizing

| For each | Allow |
|---|---|
| 7 M events/s like `fleet`, 2.5 M like `lean` or 1.5 M like `real` | One stitcher core. That is a third of the best figures, for the network, failover and slow nodes |
| Host that a stitcher may own | 8 MB, on top of 512 MB |
| 1 M events/s like `fleet` that a stitcher owns | 4.5 MB/s into it, 3 MB/s out, and 4 MB/s to its disk |

Stitchers may differ in speed, since slow ones get fewer streams. But each has an equal share of the join.

At the fleet shape, 1,000 requests/s are 2.25 M events/s. They take 0.13 to 0.14 cores of stitchers on separate machines,
and, at the collector's measured cost, 0.6 to 1.8 cores on the traced hosts.
