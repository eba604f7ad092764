# Churn at 600 hosts, on separate machines

## The test

The first release did not recover when 76 of 608 hosts were cut off for 30 s. The new test is harder: 600 simulated hosts at 180 M events/s with a lock incident, a power cut at 90 s,
102 hosts cut off from 140 to 185 s, and a collector that dies each minute. The cut hosts are spread over all tiers inside each fleet, so callees arrive without their callers. Cutting off a
whole generator machine would have been easier, since its requests are all late together.

## Runs

| Commit | Two-core stitchers | Busy when calm | Answers, p99 | Finals at the end | Backlog | What it showed |
|---|--:|--:|--:|--:|--:|---|
| 453084c | 13 | 100% | Not valid | | | A generator of 150 hosts could not keep up, and `--disk 7G` was "full" at 2.75 GiB after 35 s of lag |
| 9cebd44 | 20 | 52% | 4.9 s | 132 s, growing | 80 s | No phantoms. One dead host alone took the machines from 52 to 66% |
| 2f092e8 | 16 | 70% | 7.4 s | 171 s, growing by 0.8 s a second | 100 s | The final join now gave way so much that it never gained, on machines that were a quarter idle |
| 119d46c | 16 | 80% | 8.1 s | 164 s, growing | Not drained | Overloaded before any fault. The day's features had made each event dearer |
| 6ae3246 | 21 | 52% | 2.6 s | 128 s, level | 83 s | Answers hold. Finals do not come back to the limit |

Between runs, logs learnt to borrow disk from old graphs, the backlog got a bounded share, and steps began to overlap ([late hosts](late-hosts.md)). The runs differ in
machines and sizes, so they do not say what each change gained alone.

## What we guessed wrong

We took a death a minute for the mild part of the test. With a limit of 90 s it is the hard part: the seal always waits for someone, then jumps 60 s at once. So the cluster is never in the cheap
state in which a window is joined once and sealed, and every window is first provisional. Sealing still copies each kept graph and joins the rest again, which is not yet bookkeeping.
The next step is to seal a kept window without touching its graphs.

The target asks for machines that are 70% busy. It is met for answers only at about 50%, and the sizing rule now says so.
