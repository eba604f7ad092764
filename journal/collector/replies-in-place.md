# Reading a reply's status where it is

**The problem.** Tracing cost a saturated nginx 18% of its throughput, and the aim was 12%. Copying replies was half of the programs' time. A profile then found a new cost as large:
each reply was searched for [nginx's pointers](links-from-facts.md), which only calls have.

These are shares of nginx's own samples in `perf record`, for a reply of 150 bytes of head and 2 of body. The machine had a load of 50 to 100, with other collectors attached, and runs differ by about a point.

| Program at a call's exit | Share |
|---|--:|
| Before | 10.2% |
| No search on accepted sockets (2.5 points), and a reply's buffers gathered into one excerpt | 7.1, 7.8% |
| The head read into the CPU's own memory and searched there. Only the status is sent | 8.2% |
| **The same, with the length looked for where the last reply had it** | 6.7, 7.8% |

We expected the third to gain most, since an excerpt's lines were last in another CPU's cache. It lost: the search took 120 ns, and those misses hardly delay the writer. The last is no faster than the second for so short a reply.
It stays because a body is then never copied, where up to 8 KiB were, and because the collector's process has no head to parse.

The kernel tells a status only if the transfer is exactly one final reply: the first blank line and the declared length add up to its size. Going by the length alone would take two pipelined replies of one size for one.
Anything else is copied as before, and a connection whose last reply was not whole is not searched.

## The aim is missed

`python3 -m lab.overhead.slices` gave these changes in nginx's CPU for a request. Other collectors kept the tracepoints on, which hides the 5 points that any tracer costs.

| | 0.3.0 | Before | Gathered | Searched in place | `--kernel-only` |
|---|--:|--:|--:|--:|--:|
| First run | 10.3% | 12.6% | 11.6% | | 5.4% |
| Second run | 13.5% | | 12.2% | 12.1% | |

The intervals are 2 points each way. So the new readers' cost is paid back, and no gain on 0.3.0 is shown.
What is left of the 7% is 3.4 in the program itself, up to 2 for the clock, and 1.5 for three reads of user memory. With `--kernel-only` the loss was 11%, so 12% would allow one point for all reading of messages, and the three reads alone take more.

Two later runs on a crowded machine, with no further change on this path, gave 11.0 and 12.0% of CPU for a request, against 9.3 and 13.0% for 0.3.0, and 6.6% with `--kernel-only`. Throughput fell by 12 and 10% against 7 and 16%.
Other collectors were attached again, so these do not show the aim met. The two versions still cannot be told apart.
