# One join in steady state

The first version joined every window twice: at once for a provisional answer, and a second later for the final one.
Final results read two windows ahead, so they came 1.6 s after a window's end, too late for its first requests.

## How it showed

The simulation got link rates, and a throw-away patch charged each offloaded job its real CPU time on two cores. With
150 hosts at 300,000 events/s on 8 stitchers, each node has the load of 600 hosts on 32. A node then received 19.5 MB/s
of batches, 20 MB/s of join messages and 3.2 MB/s of second copies. At 76 MB/s a step took 240 to 290 ms. At 35 MB/s
steps grew past 2.5 s and never recovered. A run on separate machines showed the same: the join was 5.8 of the 9 bytes
per event on the wire, on links of about 50 MB/s.

## Options

Making the final result fresh enough by itself means halving the skew bound to 500 ms. Live, 20 hosts on three
stitchers, all three side by side on a busy machine (`python3 -m lab.bench --cases live --hosts 20 --seconds 20`). The
first of two rounds is left out, because the generator fell up to 1.3 s behind.

| Windows, lookahead | Chains | M events per CPU-second | Answered, p99 | Final after a window's end, p99 |
|---|---|---|---|---|
| 500 ms, one | Two | 6.85 | 1.37 s | 0.99 s |
| 250 ms, two | One | 7.12 | 1.24 s | 1.04 s |
| 500 ms, one | One | 7.80 | 1.45 s | 0.98 s |

The last was chosen. Shorter windows keep the same skew bound but double the steps, syncs and summaries, which gave
back most of the gain. The grades of 117 real recordings did not change with the shorter lookahead. The last commit
that always ran both chains is 36c4f8b.

The provisional chain now starts only when the final one waits for a host or for the seal. It deliberately does not
start just because the final chain is slow, short of a 2 s backlog, and then backs off if it cannot keep up either: a
second join on a saturated link only makes the first one later.

## Bytes and catching up

| Join messages | Size | CPU of a node |
|---|---|---|
| Plain | 19.9 MB/s | |
| LZ4 | 11.5 MB/s | 3.4% of a core, to compress |
| zstd -3 | 11.1 MB/s | 5.2%, both ways |
| zstd 1 | 9.1 MB/s | 7.9%, both ways |

zstd 1, used only while rounds were slow, came first, and made two chains hold at 35 MB/s. It gave way to LZ4 on every
link under 150 MB/s, since a byte sent costs about 6 ns on the test machines and only LZ4 breaks even. That also needs no
rule for when to switch.

A backlog after a late host, at that full load and 76 MB/s, sealed at this multiple of real time:

| Version | Speed |
|---|---|
| Two chains | 3.0 |
| With zstd | 3.6 |
| With the next join overlapping the last store | 3.5 |
| Lookahead of one, LZ4, smaller hops | 4.7 |

Overlapping was expected to give about 6. It gave nothing there, because the link was the limit and not the barriers. It
stays because it takes the syncs out of the time that a step may use. At 50 MB/s the last version reaches 2.8, and at
35 MB/s 1.3: batches alone take 20 MB/s of each link. Five times real time at full load needs faster links or more nodes.

## What a provisional result shows

A provisional result reads no later window, and may lack hosts. It sorts what it finds:

| Found | Shown | Joined again |
|---|---|---|
| A *whole* request: all its hops closed in this window, no callee is missing, and it followed no wait | Yes | No |
| Any other request | Yes, with `unknown` time where a callee is missing | Yes |
| A hop with no caller, though one was open or its client has called that tier and port from a traced host | No: it waits | Yes |

The cluster learns who calls whom from the requests that it joins, and remembers it for one to two hours. So a real request that comes
from a traced caller's address is shown only once it is final. And if a whole tier is late from the cluster's very first second,
its callees look like requests until it arrives.

Each whole request leaves a *guard*: its root's first byte, and its calls that could still get a callee. If late records touch one, the log says
`seemed whole`, and those windows are joined from the start. So final results are those of `--input`. The one exception is a late
second collector on processes that another collector traced.
