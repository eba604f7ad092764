# Following goroutines

## The problem

With frames but no signal from Go's runtime, the suite's Go scenarios with about 75 streams open were
4 to 89% exact (`go_http_and_sql` 4%, `go_grpc_in_sequence` 20%, `go_grpc_in_parallel` 60%). A wait
for a `sync.Mutex` was called a queue behind an idle poller. The threads of a Go process say nothing:
any of them reads, and any writes.

## Options

| Signal | Gives | Why not alone |
|---|---|---|
| The goroutine's id from `r14` at each system call | Who does I/O, with no probe | gRPC and net/http do their I/O on other goroutines. No waits, no CPU time |
| That, with probes on creation and two in grpc-go | Exact links in earlier experiments | The time between two system calls has no owner, so a computation, a sleep and a pool's wait look alike |
| Probes on `gopark`, `ready`, `execute`, `newproc1` | Everything | Four hits for each switch and start |
| **`execute` and `runqput`, and the libraries** | Everything but the exact end of a run | Chosen |

`runqput` with `next` set is both creation and wake: a new goroutine's saved pc is still its start pc.
The end of a run is not probed. It is the thread's next poll, futex wait or `execute`, which comes
within microseconds. What a goroutine waits for shows in what it did last: `EAGAIN`, a lock's slow
path, or neither. So the runtime's wait reasons, whose numbers change between versions, are not read.

I had planned to read `r14` at system calls too. It is not needed: only `execute` changes a thread's
goroutine, and the scheduler never touches a connection.

## Decisions

- **The kernel side keeps no state for goroutines, and gives them no ids.** At 100,000 a second a
  stream's 32-bit ids would last 11 hours. Events carry bits of an address, and the slicer keeps the table.
- **A goroutine is a `Thread` in the slicer.** Locks' holders, samples of stacks and followed waits
  then work unchanged. The path through them is a walk of its own, along wakes: the walk by slices
  would take a parked background reader for the worker.
- **A connection is tied to its socket by its reader**, not by following pointers, since gRPC wraps
  connections in ways of its own. TLS does follow pointers, because a record must be reported before
  its write.
- **A lock wait is checked against the waiter's stack when it is woken.** The semaphore may have been
  free, and the next park would then have been called a lock.
- **A pool is told from a shared resource by the depth of the woken stack.** Following every wake had
  earlier added wrong links, as a freed database connection wakes another request's goroutine.

## What each step gained

| Step | Scenario | Exact graphs |
|---|---|---|
| Tasks | `go_grpc_in_sequence`, `go_http_and_sql` | 20% and 4% to 99.96% and 100% |
| A decrypted record's own position, for that of the read | `go_grpc_tls_in_sequence` | 33% to 99.9%, and 1,963 wrong proven links to none |
| Tasks that are first met at a wake | `go_grpc_from_a_pool` | 93.6% to 99.9% |
| The handler that a worker wakes settles whose job it had | `go_pool_saturated` | 76% to 99.7% |
| Throttling noted for the process, not the one carrier | `go_throttled` | `wait` first, to `throttled` first |
| A request that net/http's background reader takes goes to the handler, and a hop begins past the handshake | `go_http1_tls` | 96.5% to 100% |
| Probes in OpenSSL | `haproxy_to_http2_tls` | 23% to 99.8% |

Temporal's server, built by Go 1.26 with grpc-go 1.79, gave 515 served streams and 505 calls with no
change. An etcd built by Go 1.13 was refused, and the log said so.

## What failed

- One perf event for each probe took 0.3 s to remove, under a lock that all tracers share. A collector
  took 7 s to stop, and another's start waited as long. From Linux 6.10 two links hold a process's probes.
- `go_throttled` names the quota first but gives it under half of the rise. In that collapse requests
  wait for connections that other throttled requests hold, and those waits are `wait` and `lock`.
- The limit on switches was first 5 µs of CPU time for each. Two hits cost 3 to 5 µs on the test
  machine, so that let a program run at less than half its speed.

## OpenSSL

A return probe would be simplest, but it rewrites a return address and maps a page into the process.
In shared builds `SSL_read` is a short wrapper, so its inner call and the jump after it serve as entry
and return. `SSL_read_ex` has no such jump, and Node.js's build inlines the inner function. Both would
need a stepped probe, at 12 µs or more, and are left out. A session is tied to the socket that its
thread uses while inside the library, because HAProxy has a BIO of its own with no descriptor in a known place.

## Node.js and virtual threads

Neither got probes, since inference already does well with frames alone: `node_to_node_http2` is 100%
exact, `http2_streams` 99.8% and `java_virtual_threads` 99.6%. Probes in nghttp2 would make those links
proven, but for 14 hits a request. A virtual thread's id can be read at a system call, but no probe
sees it park or wake, so its timeline would have to be guessed.

## Where the probes are

All probes sit on jumps, calls or pushes, which the kernel emulates, and none is a return probe. Other processes of the same program are left alone.
Clients that write on the caller's goroutine, as the drivers of database/sql do, need no probe.

| Probe | Is hit |
|---|---|
| Scheduler | When a goroutine is started or woken, and when it runs |
| Locks | Only when a lock is contended |
| net/http's client | Twice for a call |
| gRPC's client | For each message sent, and each block of headers received |
| HTTP/2 and gRPC servers | Twice for a stream |

A process that switches goroutines more than 50,000 times a second, with under 10 µs of CPU time for
each, would be slowed by a third or more. After a second it loses all probes but those for TLS, for a
minute.
