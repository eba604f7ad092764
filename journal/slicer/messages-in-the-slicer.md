# Messages in the slicer

## The problem

The slicer took every change from reading to writing for a request. On HTTP/2 and pipelined connections it cut
requests at arrivals instead, and `lab.suite` graded 0.0 to 29% of such graphs exact, most of them marked complete.
It also listed handshakes, goodbyes and pushes as requests: 200 TLS requests as 800.

## The shape first

One `Host` was shared by every rule, and `proven` was a flag that 16 places cleared, so a rule that forgot claimed proof.
The state is now declared by folder, and a job holds an `Edge`: a rule and a count of candidates. Both steps left the
output of 42 recordings the same, byte for byte. The parts still receive the whole `Host`: ownership is by declaration, and the
compiler does not enforce it. Passing messages between parts would have put a copy on the path of every event.

The release's checkpoints are read through a frozen copy of their layout. Booking their open events as lost would have been
far shorter, but the requests of the last 100 ms before an upgrade would then have had no graphs.

## Frames correct turns, and take over only on overlap

One framer for all framed connections was the first plan. It was dropped unbuilt, for two reasons. A frame follows its
write's return, and by then another thread may have read the answer. And a count of nth requests and replies stays wrong
after one slip, where turns mend themselves. So a connection takes turns until frames show a second open request, or HTTP/2.

## Streams meet by position, and by id only inside TLS

The first contract joined each stream as a connection of its own. Then an end with no frames finds no caller, and each of its
hops is a new request. So links keep the connection's key and their true byte position, and a caller's calls tile its bytes.

Inside TLS several streams share a record, and OpenSSL's reader knows only its last byte read. Position plus an ordinal was
tried, and can pair neighbours. Links there now also carry the stream id, which wins when both ends have one.
With frames at the server alone, HAProxy to Go over TLS had 23 to 25% exact graphs, all incomplete.

## What frames gained by themselves

Exact graphs, seed 1, on a machine with a load of about 50 on 32 cores. Each column is its own recording.

| Scenario | No frames | Frames, first guesses | And [assignment](assigning-calls.md) |
|---|--:|--:|--:|
| `http2_streams` | 0.03 | 98.5 | 99.9 |
| `node_to_node_http2` | 11.5 | 99.8 | 99.8 |
| `python_grpc_streams` | 11.2 | 85.7 | 98.0 |
| `lock_behind_grpc` | 29.1 | 87.2 | 99.2 |
| `java_grpc_monitor` | 13.9 | 68.3 | 89.9 |
| `node_pipelines_postgres` | 91.6 | 100 | 100 |

A wrong guess: Redis pipelines stayed at 89 to 96%, and the assignment was blamed. The lab's clients send plain-line commands,
which the collector did not yet frame. With that they reach 99.9 to 100%.

## Further messages of a stream are no requests

A hop for each message of a long-lived stream would serve ping-pong streams, but it turns every Raft heartbeat into an entry
request. A stream is one hop, and one that replies for over 10 s ends at its first reply.

## Guesses that stay

Handshake sizes, pings of 17 bytes and cutting at arrivals are off wherever frames come. They are not deleted, since
`--kernel-only`, old collectors and TLS in the JVM have nothing else.

The sizes of alerts had stayed on where the collector reports TLS records, so under TLS 1.3 every message of 2 or 9 bytes was a goodbye. They are off there now. A connection's first message of two
bytes still is one, since health checks say goodbye straight after the handshake, and only the close that follows would tell.

## A pipeline that is older than its frames

Its count is off by the requests that were open, and the collector mends that only when a reply is left over. No event says that a client has nothing outstanding. But while the count is off, running out is soon followed by such a reply. So hops are
`unsplit` until the count has run out eight times with none.
