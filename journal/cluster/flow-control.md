# Memory, disk and the late host

One late host keeps every window open, so everything that the others send must wait somewhere. A replay at
full speed looks the same to a stitcher, but should be slowed and not buffered.

## Sliced records stay in memory

Measured on three hosts of the simulated fleet, a gateway, an order worker and a ledger:

| | Gateway | Order | Ledger |
|---|---|---|---|
| Batches, KB/s | 490 | 486 | 678 |
| Sliced records, KB/s | 119 | 152 | 425 |
| Slicing, ms per second | 10.0 | 11.3 | 17.7 |
| A checkpoint, KB | 45 | 75 | 115 |
| Making it, ms | 0.8 | 1.3 | 2.0 |
| Restoring it, ms | 0.3 | 0.6 | 0.7 |

Storing records twice as they are made would add a quarter to two thirds to the log's traffic. They follow
from the log, so instead a checkpoint waits in memory until the windows before it are sealed, and is then
stored alone. Only if they are still open after 4 s do they go with it. A checkpoint every 5 s costs about 2%
of slicing, and leaves a new owner at most 9 s to slice again.

The plan was one log for all. Then a record that waits ten minutes keeps its segment's batches alive too, so
there are three logs, and each segment goes when nothing points into it.

## Slowing a stream without stopping it

The first idea was to refuse streams that are far ahead of the seal unless their times are near the wall
clock. That fails for a replay at speed 1 with one host held back: the others are in the past and far ahead,
and their answers must stay fresh. What marks a stream as live is its pace. So a stream that is far ahead is
held to 1.25 times real time, which costs a live host nothing, needs no test of whether the seal is stuck, and
cannot deadlock. Only a full disk stops a stream, and never one that holds up the oldest window.

A replay of 860 M events from 24 hosts (1.5 GB) into three stitchers on a busy machine:

| `--memory`, `--disk` | Seconds | Peak resident, MB | Largest folder, MB | Records spilled, MB |
|---|---|---|---|---|
| 2G, 20G | 23.5 | 424 | 1,247 | 590 |
| 256M, 20G | 23.5 | 109 | 1,256 | 0 |
| 256M, 500M | 25.8 | 105 | 357 | 652 |
| 2G, 20G, after the change below | 17.6 | 432 | 1,185 | 0 |

The run with more memory spilled, and the one with less did not. With room to spare, streams ran 30 s ahead,
the seal needed 6 s to get there, and the 4 s of patience ran out. A checkpoint now goes on waiting while the
seal gains on the clock. The times are too noisy to credit to that.

## Wrong guesses about an overshoot

A simulated replay passed its memory share by 26%. Four changes followed from guesses or half-read evidence:
pausing slicers, smaller jobs, exact accounting, and shrinking old grants. The first two helped, and the peak
stayed 5% over. It was in the first 150 ms. The first stream on a node had been given the whole allowance, and
a follower took whatever its owner sent. Both ends now check the node's account.

## Slicers had no account

One node with 300 hosts and `--memory 1G` peaked at 1,030 MB. Refusing hosts would turn a failover into an
outage, and refusing batches frees no slicer. Since a checkpoint is a tenth of a slicer, those beyond a quarter
of the memory are packed between jobs. By the table above that makes a job of one batch about 2.5 times as
dear, and a job of many hardly dearer. A 4 s replay of 300 hosts then peaked at 941 MB with `--memory 1G`, and
at 678 MB with `512M`, so the flag is still no hard cap far beyond the sizing rule.

## A longer commit interval bought nothing

Syncing every 40 ms instead of every 10 ms, side by side under the same 36 simulated hosts, twice: 99.3 and
98.5 ns per event against 101.7 and 97.4. That fleet sends all its hosts' batches at one instant, so they were
grouped already. It stays at 10 ms. In those runs the loop took about 20 ns per event and the disk threads 13,
results included, against a goal of 10 for both. The largest items were the kernel's first touch of fresh pages
and waking threads, not the protocol. A later run, on a less busy machine and with newer transport and results
code, gave 15 and 6.

## Spill only for a late host

When the join could not keep up, windows stayed open past the 4 s of patience, and every owner wrote its records to two disks:
more load at the worst time. The first remedy waited 20 s whenever the seal moved at all (c94723a). That was wrong, since a host that
is steadily 30 s late also lets the seal move, and the others would hold all that in memory. Now the long patience applies only if
every stream is well past the seal (8ff5cd5). Behind a late host, checkpoints instead come every 2 s, as records leave memory only
with one. Otherwise they come every 10 s, not 5. With a host 30 s late the three nodes' peaks summed to 253 MB against 238, or 6%
more, in one run; it had been up to 14%.

## Pacing a backlog

A backlog was sliced on every idle thread until answers were 2.2 s old. Those threads have a low priority, but a container's CPU quota knows none, and the threads are counted from the machine's cores.
With four stitchers at 70% of their quota and an eighth of the hosts cut off for 30 s, answers reached 2.9 s of the 3 allowed.

The sign that comes first is on the node itself: a fresh slicing job that takes 80 ms. For 2 s after one, each backlog is held to three times real time, in jobs of four batches and not sixteen.
Once answers are old it gets twice real time, which was 1.6 times: on separate machines that had left no room to drain a cut within twice its length. A job that starts late takes more batches, so a busy node does not slow the pace further.

We could not show the gain. Three runs with pacing reached 3.4 to 4.5 s, on a machine so busy that calm answers were at times 2.3 s old; the one run without it is the 2.9 s above.

We first also held a strained node's backlog to one thread. That was dropped on paper: where heavy hosts' jobs always take 80 ms, one thread could not keep up with 50 hosts, and the backlog would never drain.

## Unequal machines

On 16 separate machines that were 58% busy on average, the busiest was at 70% and the idlest at 41%, and in trouble the busiest set the pace of every join. Placement had two dead bands: a node's speed counted only beyond
10%, and loads were left alone within 20%. Together they allow about that spread. Once a node is half busy they are now 3% and 10%. In a model with speeds a fifth apart either way, the busiest node
falls from 70% to 63% at a mean of 60%, and moves stop. That is a model, and was not run on separate machines by itself.

## Full logs after an overload

Three real stitchers got half of the CPU that they needed for 30 s, and then enough to be 60% busy. With room on their disks, every host was fresh again in under a minute.
With `--disk 200M` they never recovered: the slowest host fell from 23 to 43 s behind, on CPUs that were a fifth idle. Full logs gave credit only near the seal, so answers were old, so the
work that leads to the seal yielded to them. And what was joined for those answers lacked most hosts, and was joined again.

| While some node's logs are full | After the load falls |
|---|---|
| As before | The seal loses 1 s in every 5 to 10 |
| The backlog's slicing and join do not yield | It stays 42 to 47 s behind |
| And no fresh step starts while a repair has one under way | Every host is within 2 s after a minute, and the seal gains |

These are single runs on a very busy machine.
