# The matching rules against plain timestamp matching

## The question

Sequence numbers, working backward from the reply and a timeline of releases cost far more code than
"the nearest earlier event". Do they earn it on real recordings?

## The rival

`lab/grade/timestamps.py` reads the same recordings and is scored by the same grader. A call belongs
to the request that its thread, or else its host, read last. A hop's caller is the last write by the
wall clock between the same two endpoints. A lock wait goes to the last thread that woke that address.

Its first version got 0.02% on the lock. That was unfair: pool workers never read a request, so it
had no request to charge. It now takes the waiter's request from the truth.

## Results

Seed 21 at commit 1c1da7c. stitch had 100% exact graphs in each of these runs.

| Scenario | Rival's exact graphs | Rival's wrong links |
|---|--:|--:|
| `python_threads`, `java_pool` | 100% | 0% |
| `nginx_busy` | 99.27% | 0.46% |
| `nginx_python_postgres` | 91.61% | 2.14% |
| `pool_idle` | 66.63% | 11.94% |
| `node_sequential` | 63.07% | 10.99% |
| `futures` | 62.89% | 17.34% |
| `payments_three_tiers` | 52.20% | 13.96% |
| `haproxy_busy` | 38.36% | 39.29% |
| `asyncio_sequential` | 22.89% | 33.64% |
| `clocks_500_ms_apart` | 4.34% | 67.93% |
| `clocks_5_ms_apart` | 3.54% | 62.02% |
| `pool_saturated` | 0% | 99.89% |
| `address_translation` | 0% | 0%; all are missing |

On the hot lock the rival gave 27.3% of held time to its true holder, and stitch 97.3%.

## What it shows

Timestamps are enough where one thread reads, calls and replies, clocks agree and addresses are not
translated. That is the case that is easiest to test, and the rival is perfect there.

Five milliseconds of skew do as much harm as 500. A pooled connection is used again within
milliseconds, so the nearest earlier write is then a neighbour's. The rival still finds a parent for
nearly every hop: the answer is wrong, and nothing in it says so.

A saturated pool is its worst case, and that is the state in which someone asks why.

The rules are not free of the same weakness. On asyncio they began at 0%, below this rival's 23%,
until they learnt the loop's pace. Where they choose, they say `inferred`.
