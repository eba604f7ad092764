# A lab that does not flatter

A call's size used to follow its request's, as both held the same account number, and the slicer uses
sizes. Each message now has 1 to 200 bytes of padding of its own. Proxies pass it on, as they would.
With that change, and on a busier machine, `go_fan_out` fell from 98% to 87% before goroutines were followed.

Hops that overlap on a connection were graded by time, so a right answer could not be told from a
wrong one. Three ways to get a stream's true id were considered:

| Way | Used for |
|---|---|
| The server logs it | Node.js, and Go by reflection. It works under TLS |
| A tap on the loopback device | Python's and Java's gRPC and the proxies, whose libraries hide it |
| Counting streams in the client | Nothing: concurrent callers do not know their order |

Pipelined hops are paired by order. Those that came in one read and left in one write have equal times
and cannot be told apart, so any pairing among them counts as right.

The targets for other schedulers (90%) and for lost events (93%) were set before their scenarios were
run again. The second is what is left when a request's four or so hosts each lose 50 ms of 4 s.

## The client's own delay

In 12 of 215 runs stitch's p99 was off the load generator's by over 5% and 0.3 ms. The generator took its time when it read the reply, not when that arrived. The kernel's stamp
of the arrival showed that it left replies unread for 0.4 to 2.7 ms at p99. Without that, the gap to stitch was 22 to 64 µs at the median and 77 to 397 µs at p99, and
the six scenarios that were run again all met the target.

Five runs were off in their count. Two had requests that hung, which the generator did not log. In three, the JDK's server had closed idle connections just as
the generator used them, so no server ever read those requests. The first are now counted, and the second not.
