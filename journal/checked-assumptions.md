# Assumptions about other software, checked

The collector, the slicer and the exports each rest on how someone else's code behaves. Each
assumption below was read against that code or its specification, and each suspected mismatch was
tried on a process of our own before anything was changed. Trials ran on Linux 7.3. The sources
were single stored versions of each file, some of them years old, and not those of that kernel.

## What was wrong

| Assumption | Checked in | What happened | Now |
|---|---|---|---|
| A plain futex wait on 2, or on a negative word, is for a lock | musl's `src/thread/pthread_cond_timedwait.c` and `sem_timedwait.c`, in vendored copies | musl's condition variable sleeps on a 2 in the waiter's stack, and its semaphore on the top bit. See below | The collector marks a word in the waiter's nearest frames, and the slicer takes neither for a lock |
| Eight bytes after a word that holds 2 is the owner | bminor/glibc `nptl/pthread_mutex_lock.c`; `bits/struct_mutex.h` | True of a pthread mutex only. With a tid as plain data there, that thread was named. Tids in a container are as small as a counter or a capacity | The next field, the count of users, must not be 0. Data can still pass both tests |
| A wait keeps its system call number | torvalds/linux `kernel/futex/waitwake.c`, `futex_wait_restart` | After `SIGSTOP` and `SIGCONT`, a timed wait went on as `restart_syscall`, with no futex | It takes the number of the call before it |
| A folded stack's count is its only trailing number | brendangregg/FlameGraph `flamegraph.pl`, line 683 | `Worker 1 500` and `Worker 2 300` became one frame, `Worker`, in a differential graph | `Worker_1` |
| Flags are enough for an OTLP exporter | open-telemetry/opentelemetry-specification `specification/protocol/exporter.md` | The variables were ignored, and gzip, a timeout and client certificates were missing | All are read. There is still no default endpoint, so that nothing is sent unasked |
| 4,096 spans make a small request | The same repository, `OTEL_BSP_MAX_EXPORT_BATCH_SIZE`: 512 | Up to 5.4 MB on recordings of locks. That is within the 64 MiB that OTLP suggests, but a proxy may allow less, and a 413 is final | 512 spans: at most 0.9 MB on the same recordings |
| A refusal has an `ExportTraceServiceResponse` or nothing | open-telemetry/opentelemetry-proto `docs/specification.md`, Failures | It has a `Status`, so the receiver's reason was never logged; nor was a warning | Both are logged |
| Any host may be a TLS server name | RFC 6066, section 3, from memory | An address was passed as one | Only names are |
| A sync at start makes stored results durable | torvalds/linux `lib/errseq.c` | On the simulated disk, a block whose sync failed just before a crash was held by the next run, and gone after a power cut | A start drops each file from the page cache, and so reads what the disk has. Rewriting, as the raw log does, would copy every series' last file. That Linux drops such pages was not tried on a failing device |
| The cluster's counters in `/metrics` never fall | Our `Peers::Totals` | With three stitchers killed and one restarted, its `events_acknowledged_total` fell. `events_lost_total` was the same sum | Both come from the audit, which answers only when every owner has |

The trial for musl was one C program, built against glibc and against musl 1.2.3: a dispatcher, a
queue, four workers and a back end, with 600 requests. Those with a proven hand-over:

| Workers wait in | glibc | musl, before | musl, after |
|---|---|---|---|
| `pthread_cond_wait` | 574 to 585 | 0 | 547 to 581 |
| `sem_wait` of musl 1.2.3, which sleeps on -1 | 576 to 586 | 0 | 0 |
| A hand-written semaphore that sleeps on the top bit, as later musl does | | 0 | 548 |

musl's read-write lock also sleeps on -1, from memory, so that value stays a lock. The first version of
the fix called every word on the stack no lock, which would have hidden a mutex that is a local variable.

## Wrong or doubtful, and left

| Assumption | Checked in | Result |
|---|---|---|
| A TCP listener has the protocol `IPPROTO_TCP` | golang/go `src/net/dial.go`, `defaultMPTCPEnabledListen`; torvalds/linux `net/mptcp/protocol.c`, `mptcp_listen` and `mptcp_stream_accept` | Go listens with Multipath TCP by default. A plain client's connection is an ordinary TCP socket, but its listener is not ours, so time in the accept queue should be missed. The test machine has Multipath TCP switched off, so this was neither shown nor fixed. Letting `add_listener` take protocol 262 as TCP should do |
| All data is announced by `sk_data_ready` | torvalds/linux `net/ipv4/tcp_fastopen.c`, `tcp_fastopen_add_skb` | Not the data in a Fast Open SYN: tried, no arrival. Keys and positions are right |
| `RCV_SHUTDOWN` means that a FIN came | Tried | After `shutdown(SHUT_RD)` an arrival ends one byte early. Reads are right |
| Futexes are used through `futex` | torvalds/linux `kernel/futex/syscalls.c` | The newer `futex_wait` and `futex_wake` calls have no rule, and are plain calls |
| The control state fits in one etcd request | etcd-io/etcd `server/embed/config.go`: 1.5 MiB | By arithmetic, a full roster of 4,096 comes near it only if every name has 255 bytes that do not compress. Not tried |
| etcd takes its settings from our flags | Tried with 3.4.23 | It inherits `ETCD_*` variables, and ends with a clear message if one collides with a flag |

## What held

| Assumption | Checked in |
|---|---|
| The futex commands, and which register holds the value and the timeout | torvalds/linux `kernel/futex/syscalls.c`, `do_futex` |
| A futex wait returns 0 only when it was woken | `kernel/futex/waitwake.c`, `__futex_wait` |
| Interrupts and soft interrupts that break into the kernel have their own stack; one from user code does not | `arch/x86/include/asm/irq_stack.h`, before FRED |
| `rcv_nxt - bytes_received` is the first byte's number | `net/ipv4/tcp_fastopen.c`; tried with Fast Open, `TCP_DEFER_ACCEPT` and `MSG_TRUNC`: equal keys at both ends and exact positions |
| A failed write-back is reported to each open file once | `lib/errseq.c`, `errseq_check_and_advance`. The disk layer remembers the failure |
| A held pthread mutex has a user, and a robust one sleeps on a word with the top bit and a tid | bminor/glibc `nptl/pthread_mutex_lock.c` |
| A read-write lock sleeps on its third and fourth words | glibc's `bits/struct_rwlock.h` |
| gRPC: `MIN_RECONNECT_BACKOFF_MS` is the time allowed to connect | grpc/grpc `subchannel.cc`, `ParseArgsForBackoffValues`, in a vendored copy |
| gRPC: 0 strikes and 0 pings without data mean no limit; no pings go without a call | grpc/grpc `doc/keepalive.md` |
| gRPC: one write at a time on a stream, beside one read | `grpcpp/support/async_stream.h`, 1.51.1 |
| etcd: every field number in our copy of its messages | etcd-io/etcd `api/etcdserverpb/rpc.proto`, `api/mvccpb/kv.proto` |
| etcd: a transaction of reads is linearizable | `server/etcdserver/v3_server.go`, `Txn` |
| etcd: 128 operations to a transaction; ours have at most 93 | `server/etcdserver/api/v3rpc/key.go`, `checkTxnRequest` |
| etcd: `hasleader`, and pings every 6 s are allowed (its least is 5 s) | `api/v3rpc/rpctypes/md.go`, `server/embed/config.go` |
| OTLP: the span's field numbers, the four statuses to retry, both forms of `Retry-After`, no retry after a partial success | open-telemetry/opentelemetry-proto `opentelemetry/proto/trace/v1/trace.proto`, `docs/specification.md` |
| Prometheus: the content type, one group to a family, and JSON's escapes suit printable names | prometheus/docs `content/docs/instrumenting/exposition_formats.md` |
| Perfetto: `X` and `M` events, with tids that are unique across processes | google/perfetto `src/trace_processor/importers/json/json_trace_parser.cc`, a version without arrows. In 169 traces from 80 recordings of real servers no time was negative, all slices nested and every arrow ended in one. Perfetto itself was not run |

Not read against their source: the scheduler's tracepoints, Unix sockets, pipes, io_uring, cgroups,
the durability of `rename`, and etcd's changes of membership. Only the tests cover those.
