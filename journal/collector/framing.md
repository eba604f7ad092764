# Where messages are parsed

## The problem

The first version took any input for a request and any output for its reply. That is false for
HTTP/2, for pipelines, for TLS handshakes and for connections on which a server pushes. The cure is
to read framing. The questions were where to parse it, and how to keep that from costing the
application much or from leaking content.

## The options

Throw-away programs had measured parsers inside the kernel: 0.40 µs a call and 0.19 a further frame
for HTTP/2, and for Redis 1 to 6 µs a call, or 50 µs with arrays of 100 elements. Reading a mere 9
bytes at every transfer took saturated nginx from -5.8% to -10%. So the number of helper calls
matters more than the number of bytes, and a parser in the kernel makes many.

| Option | For | Against |
|---|---|---|
| Parse everything in the kernel | No content reaches the collector's memory | The costs above, on the application's own core. HPACK cannot be done there. Each parser must pass three kernels' verifiers |
| Copy everything, parse in the collector | One helper call. Ordinary C++, which can be fuzzed | A download of 1 GB/s needs 20 MB of ring between two polls |
| **Copy what the protocol needs** | One call for a small transfer, and a few for a large one | The kernel must know the protocol, and HTTP/2's headers lie anywhere |

I built only the third. The collector's process finds the protocol and writes an order for the socket
into a shared array: nothing, short transfers, the head, or all. Until then, for 20 ms at most, the
kernel copies generously. The one thing that the kernel walks is HTTP/2's frame headers, and only to
choose what to leave out. Every framer takes a transfer with holes in it, so a wrong choice in the
kernel costs a lost place and never a wrong edge.

## What it costs

Samples of `perf record -g` on a saturated server and its collector, as a share of the server's own
samples, for 2 s on a crowded 32-vCPU AMD EPYC VM with Linux 7.3. One run each.

| Load | Copying, on the application's core | Framers, in the collector |
|---|--:|--:|
| nginx, HTTP/1, a constant reply | 3.9% | 3.1% |
| HTTP/2, one stream at a time | 5.7% | 4.2% |
| HTTP/2, 32 streams | 0.3% | 8.7% |
| HTTP/2, replies of 100 kB | 6.7% | 2.5% |
| HTTPS | 1.7% | 1.4% |
| Redis `SET` | 2.5% | 2.6% |
| The same, 16 deep | 1.5% | 9.0% |
| Redis `LRANGE` of 100 | 2.5% | 6.1% |
| PostgreSQL `select 1` | 1.5% | 1.0% |

In the kernel, those arrays alone would have cost Redis several times its own work.

## Decisions on the way

- **A late HPACK decoder.** nghttp2 refuses an index that it has not seen. Indexes count back from
  the newest field, so the decoder is first fed 128 empty fields. Old references then give an empty
  name, and whatever is sent in full from then on is right. A new `grpc-status` under an old name is
  known by being a small number. A path that is never sent again stays unknown.
- **Stream ids are held back** until three headers in a row are sound, since a false header would
  send four bytes of content. A ping counts as three, and a transfer that ends with its frame as one.
- **A reply can overtake its request.** With a reader and a writer thread, the read's exit often
  comes before the write's. Counting replies would then slip by one for good, so each read carries
  how far the socket has been written.
- **TLS 1.3** hides the types of records. The client's Finished has a size that the cipher in the
  ServerHello sets, which ends the handshake exactly. Java pads it by 16 bytes.
- **Routes.** Digits mark most variable parts. Names need counting, and my first rule, that a place
  with over 100 words is variable, would have let any scanner fold a site's rare routes into `/*`.
  Now a tenth of the requests must bring further words.

## What failed

- PostgreSQL's rows are full of zero bytes, and one passed for a long `DATA` frame. The kernel skipped
  the ReadyForQuery behind it, in one run of two. It now skips only on a walk that it trusts.
- nginx puts a frame's header in a buffer of its own, so each 8 kB frame had 2 kB copied: 9.2% of the
  worker, and 2,328 transfers found the ring full. Copying 16 bytes gave 6.7% and none.
- 16 kB for a connection without orders lost pipelined Redis in its first 20 ms. It is 64 kB, and
  4 kB for what begins like TLS data or an HTTP reply.
- Everything loaded on 7.3 and not on 6.1, which rounds each frame up to 32 bytes and allows 512 in
  all. Only booting it showed that. The state of a copy moved from the stack to the thread.

The fuzzer ran 1.1 million inputs under ASan and UBSan with no finding.
