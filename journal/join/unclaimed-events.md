# 2,503 unclaimed events

## The problem

A run of 611 simulated hosts ended with 2,503 of its 182 G events `unclaimed`, about one request's worth. It had a minute of
500 ms requests, a lock incident and a lost stitcher. The simulator makes nothing that should end so, and its recordings were not kept.

## The candidates

| How a hop becomes `unclaimed` | Expected in that run |
|---|---|
| Two connections have one key. The simulator draws 64 bits, and about a million are open | Under 10^-5 |
| Two calls have one id of 63 bits in a window | About 10^-5 |
| Clocks put it two windows after its root | None: they drift 0.2 s apart at most |
| A stream begins late or ends early | None: that gives `late`, or a callee that is a root |
| Its mark is lost with a part of the residue | None with one stitcher lost, and it would hit thousands of hops |
| The slicer gives a call to a request that is about to end, and the callee takes 500 ms | See below |

## Reproducing it

Three plain runs of 150 M events gave nothing, but two had some 200 events as `set_up`, though the simulator has no TLS. Its sizes
sometimes pass for a handshake's. So we made them do so on purpose, with requests of 126 or 190 bytes and replies of about 700.
With `--incident stall --skew-ms 150`, each of seven runs then had 1,581 to 4,045 events unclaimed. Threads that are replaced a hundred
times as often, our other suspect, gave none.

A gateway's loop reads a connection's first answer, and puts it back in the pool. Before it has replied, another loop takes
the connection for a new request. The slicer took that write for the handshake's next flight, and so for the first request's.

We first mended only the case where all three flights fit, which is about one new connection in 8,000. The five runs that we looked at still had
unclaimed events. The commoner case needs only the first two sizes to fit: 3% of new connections. With some 60,000 of those in the slow minute,
a few percent taken again in time, and a tenth of the callees two windows late, one or a few requests are expected.

## The fix

A handshake goes on only on the thread that wrote its last flight, unless the process moves work between threads as Go does (bd5b589).
Six of the seven runs now have nothing unclaimed, and one has 245 events, which we did not trace. The suite's two TLS scenarios are unharmed: 100% and,
as before on the same recording, 98.96%.

Two plain calls that fit all three sizes are still taken for a handshake. Only payloads could tell.
