# What 0.3.0 costs in CPU, against 0.2.0

We measured 904e6ce against 0.2.0 (1a6a978). Five runs of each alternated on an idle VM of 32 AMD EPYC vCPUs with Linux 6.18, one VM for the collector and one for the stitchers. Figures are medians and ranges of the five.

Speed work (363dbc0) lies between 0.2.0 and the fixes, so **this is the net of both, and not the cost of the fixes alone**. Fixes after 904e6ce were not measured.

## The collector

Both builds were run by 904e6ce's lab, against one nginx worker with a constant reply:

```
python3 -m lab.overhead.slices --only constant --seconds 40 --neighbour BUILD
python3 -m lab.overhead.slices --only constant --seconds 20 "BUILD --kernel-only"
```

| Percent | 0.2.0 | 904e6ce |
|---|--:|--:|
| Throughput lost, by default | 20.5 (20.5 to 22.5) | 18.0 (17.1 to 20.2) |
| With `--kernel-only` | 12.7 (11.0 to 14.1) | 11.2 (9.9 to 15.4) |
| As an untraced neighbour | 7.4 (6.0 to 8.2) | 4.9 (3.6 to 6.8) |
| The collector's process, of one CPU | 10.7 (10.6 to 11.2) | 11.5 (11.4 to 12.0) |
| The same with `--kernel-only` | 4.0 (3.7 to 4.0) | 4.6 (4.2 to 4.7) |

The server loses less by default, and the collector's process takes more. With `--kernel-only`, the losses differ by less than their runs do.

Before the fixes, an 8-vCPU VM gave [14% and 9%](../collector/fewer-hooks.md#the-last-quiet-run). 0.2.0 is near its published 19% and 13% here, so the fixes may have taken back some of the gain. We did not run the build in between on this machine, and cannot tell.

The load keeps its connections and has short replies. It does not show the cost of the program on changes of a socket's state, or of copying more of PostgreSQL's and HTTP/1's replies. memcached and payments were not run.

## The stitchers

0.2.0 recorded each case once, and each version's lab replayed those same files into three of its stitchers:

```
python3 -m lab.bench --cases nginx postgres redis haproxy grpc --seconds 20 --seed 2701 --quick --inputs FOLDER
python3 -m lab.bench --cases real --seconds 5 --seed 2701 --quick --inputs FOLDER
```

The table has nanoseconds of CPU for each replayed event, frames, tasks and samples included: `cpu_us_per_request` times `requests`, over `events`. Both versions counted the same requests.

| Case | M events | 0.2.0 | 904e6ce | Change |
|---|--:|--:|--:|--:|
| `nginx` | 18.2 | 250 (242 to 263) | 211 (185 to 250) | -16% |
| `postgres` | 6.8 | 180 (158 to 189) | 151 (139 to 164) | -16% |
| `redis` | 4.4 | 313 (297 to 324) | 270 (238 to 297) | -14% |
| `haproxy`, overloaded | 6.7 | 384 (340 to 435) | 453 (438 to 477) | **+18%** |
| `grpc` | 14.3 | 238 (190 to 249) | 188 (184 to 216) | -21% |
| `real` | 46.7 | 202 (192 to 213) | 196 (187 to 203) | -3% |

`haproxy` is slower in every run. 0.2.0's form of that case has one Python host, which cannot keep up. We did not look for the cause. `real` differs by less than its runs do.

Every run of 904e6ce passed the lab's check. 0.2.0's lab failed `nginx`, `redis` and `haproxy` because `why` named a cause with no planned incident, which the later lab allows if the clients saw the rise too.

In the same runs, 904e6ce also replayed its own recordings, which gives [the manual's figures](../../docs/performance.md#the-stitchers-cpu): 2.8 to 6.7 M events per CPU-second. Before the fixes, another VM gave 3.8 to 6.8 M.
The cases are 2 to 26% lower now, and 0.2.0 is 0 to 10% lower here than it published. So a part of that fall is probably the fixes', above all in `redis`.
