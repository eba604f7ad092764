# 5,000 hosts and the new join

## The question

[0.5.0 did not carry 5,000 hosts](where-the-time-goes.md). Its join has since been replaced, and had run only as processes on one machine. Those hosts take 50 cores to simulate, so one machine cannot say:

1. Do the same 48 machines now keep up with either load, through a stitcher's death and with a sixth of the hosts cut off for 45 s? If not, what do they carry, and what do they wait for?
2. What does a hop cost there, against three such machines with the same load each?
3. How many two-core stitchers do 600 hosts now need through the faults of the manual's table? We try 15 and 24, as before.

## The answer

**They carry 5,000 hosts at no rate that we tried. They carry 2,000.** The limit follows the number of hosts more than their requests, and its clearest sign is the coordinator's event loop.
The new join keeps answers fresher than the old one when it is behind, but it falls behind sooner. Nothing was lost or counted twice.

## Method

The code was 42c2e827, with the compiler's profiles of 0.5.0. Later changes to when the preview yields were not run at this size. Stitchers had two cores of a shared AMD EPYC VM, Linux 7.3 and `--memory 4G --disk 20G`, with no TLS and one etcd member. The network is tunnelled, with a round trip of 2 ms.
Each six-core generator ran `stitch-lab fleet --hosts 500 --shape real --rate RATE`, and all began in the same second. One had a lock incident from 15% of the run to its end.
`lab.bench.churn` timed the answers and asked a bare `why` every 2 s, and `lab.bench.machine` read the counters. **Each column is one run,** and all of them took 108 core-hours.

A stitcher was killed for good at second 90, and a sixth of the hosts were cut off from 150 to 195. With 2,000 hosts those times were 60, and 95 to 140.

## 48 stitchers

| Hosts; requests a second | 2,000; 133,000 | 5,000; 133,000 | 5,000; 267,000 | 5,000; 667,000 |
|---|--:|--:|--:|--:|
| Seconds of load | 210 | 280 | 300 | 260 |
| All hosts are first in an answer after | 4 s | 6 s | 6 s | 8 s |
| Age of answers at p99: calm; whole run | 2.5; **2.7 s** | 4.3; 5.7 s | 4.8; 6.0 s | 7 to 22 s; up to 85 s |
| Age of final results when calm | 1.8 s | 3 to 9 s | 6 to 15 s | 65 s after 84 s |
| Final again after the hosts' return | **26 s** | No: 91 s old at the end | No: 69 s old | No: 205 s old |
| The lock is first named after | 10 s | 10 s | 9 s | 29 s |
| From then on, named in | 85 of 85 | 86 of 86 | 59 of 59 | 23 of 23 |
| A bare `why`: calm; in the incident; slowest | 0.12; 0.33; 0.8 s | 0.34; 0.66; 2.3 s | 0.47; 2.0; 4.2 s | 0.73; 4.3; 8.3 s |
| Marked down by load alone | 0 | 0 | 0 | **4 times** |
| Events audited, all once | 6.6 G | 8.7 G | 18.7 G | 28.1 G, half still open |
| *When calm, in percent of the machines* | | | | |
| Busy | 31 | 42 | 55 | 74 |
| Of that, in the stitcher | 15 | 22 | 35 | 49 |
| Of that, taken by the hypervisor | 7 | 10 | 4 | 6 |
| The event loop, in percent of a core: median; coordinator | 8; 28 | 15; **74** | 22; 59, later 72 | 26; 66, later **over 85** |
| µs of stitcher CPU a hop | 21 | 31 | 25 | It did not keep up |
| The same on three stitchers, with 312 hosts | | | 12.8 | 11.0 |

In the first three, the final windows listed exactly the requests that were made, and none changed. The last run was ended three minutes behind. Its observer's summary was deleted by mistake, so its ages are the worst of each row, and nothing is known of changes to its final windows.

| Against 0.5.0's runs, on other machines of the kind | 0.5.0 | Now |
|---|--:|--:|
| 267,000 a second, calm: answers; final results, at their slowest | 5.2; 7.6 s | 4.8; 15 s |
| The same: stitchers' share of the machines | 26% | 35% |
| 667,000 a second: age of answers before any fault | 52 s, growing | 7 to 22 s, without up to a third of the hosts |
| The same: seconds that become final in a second | 0.65 to 0.8 | **0.2** |

## Where the time goes

1. **The coordinator does work for every host.** Its loop is nearly full at 5,000 hosts whatever their rate, and at the same rate with 2,000 it is not. It also keeps its share of the streams. At 133,000 requests a second it had 127, and about that many hosts were still late 85 s after the cut, on machines that were 36% busy.
   We did not profile that one thread. On eight other stitchers, the loop's top lines were allocation, freeing protobuf messages, `Reports::ProgressOf`, `Involves` and walks of maps. All of those go over the whole roster.
2. **A full loop misses its heartbeats.** At the heaviest load the coordinator and its successor were each marked down twice in 28 s, on machines that were a quarter to three quarters idle. The log also blamed `--advertise` or a firewall.
3. **Once a preview starts, it stays.** At 267,000 it ran from the first seconds, so every window was linked twice. Work of spare rank, which is then the exact lane's, was a quarter of the stitchers' CPU. A hop costs 2.0 times what it does on three machines. With 2,000 hosts, few previews and half that load on each machine, it is 1.6 times.
4. **Steps are long, on machines that are half idle.** At 267,000 a preview's step took 0.1 to 0.4 s to push and 0.8 to 2 s for the rest, and even after the load the exact lane took 1.6 to 5 s for three to five windows. At 667,000 they took up to 8 and 14 s. With no new load, and no preview, the lane still gained only 0.5 s a second there. We did not split a step into phases this time.
5. **Three stitchers carry the heaviest load's share with ease:** 55% busy, answers 2.4 s old at p99, and final within 2 s. So the slicers are not the limit.

So speed work should begin by making the coordinator's and every node's work follow changes and not the roster, and by taking streams off the coordinator. Then mark the phases of a step again. Cheaper hops come third.

Our first figures for a hop were a quarter too low. `lab.bench.machine` summed the living threads, and workers end when idle. It now keeps those that have ended.

## 600 hosts

Six fleets made 180 M events and 80,000 requests a second, through [the earlier faults](../cluster/faults-on-separate-machines.md#method). Twelve unused machines were ended in the first run's first seconds.

| | 24 stitchers | 15 | 24, a zone lost | 15 with 0.5.0, only users |
|---|--:|--:|--:|--:|
| Busy when calm; of that, the hypervisor | 69; 14%, and later 48; 3% | 79; 7% | 66; 11% | 72; 5% |
| Cores in the stitchers | 17.0, and later 13.6 | 14.2 | 16.6 | 12.7 |
| Age at p99: calm | 3.7 | 4.1 | 4.5 | 4.0 |
| With 20 users | 4.1 | 3.6 | | 4.7 |
| A power cut; half speed | 2.6; 2.6 | 4.9; 5.3 | | |
| Hosts cut off; back | 2.4; 3.1 | 5.1; 65 | | |
| A zone lost | | | 5.4 | |
| Final results | Under 5 s old through the power cut, and 37 s after the hosts' return | Behind from the start: 40 s at the first fault, and 162 s at most | 20 s old after 70 s, and growing | Over 5 s old three times, for 14 s at most |
| The lock was named in | 156 of 156 | 47 of 85 | 45 of 46 | 44 of 44 |

All four audited every event once and listed every request, and no final window changed.

0.4.0 kept such machines 38 and 52% busy, so we first took all of this for a regression. The last column ran on the same 15 machines to tell: **most of it is slower machines.** What is left is ours. At 0.5.0's 72% the new code needs 79%, and there the preview and the exact lane together never catch up, while the old join did. We did not measure the smallest cluster that meets every target. 24 stitchers came close in the minutes in which they were half busy.

## Bugs that these runs found

| Seen | Now |
|---|---|
| While hosts were late, a verdict said "with 140,851 requests a second, was 79,258" of a steady load. A late host's calls stand alone with an unknown origin, and a pool's demand counted each as a request. We first blamed the preview's weights | Mended: a pool's demand leaves them out. One stitcher with 4 of 24 hosts cut off showed it too |
| While the guilty host itself is late, the verdict names the wait for that host, which is fair. But it dates the rise from when the host fell behind, and that date slid on as results got old | The incident now keeps its start. The README has what is left |
| Stitchers are marked down by load alone. Besides the four above, one of 24 was down for 0.4 s while returning hosts caught up | An open bug |
| On the 15, five joins began again because an owner "no longer has" a window, just after streams had moved | Not looked into. It only cost time |
