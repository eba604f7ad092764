# Probes that came too late

## Idle servers

**The problem.** A Go program's probes need its id, which it got at its first event. An idle server has none, so its first requests went unread. OpenSSL's idle processes were found only on a whole machine.

A BPF program now walks the kernel's ring of processes once, and asks the same `in_scope` as an event does. Listing each kind of scope from `/proc` would have been a second copy of that rule, with no id. A task iterator would have done too, but takes a link and a file.

## anyio

**The problem.** anyio reads all its sockets, polls, and only then hands OpenSSL the bytes, so [the order of calls](openssl-probes.md#whose-socket-it-is) ties no session to a socket.

The bytes do. Each read from outside the library is noted under a hash of its first 22 bytes, which reach a hello's random number or a record's ciphertext. A session with no socket is then looked up by what waits in its memory BIO. That BIO's place differs between releases, so three are tried: a wrong one leads to bytes that no socket gave. A probe on `BIO_write` would have needed a second library, and a hit for every record. Node.js has a BIO of its own kind, and keeps the old rule.

## Forks: still not mended

A new PostgreSQL backend, nginx's workers after a reload and a server that forks for each connection are one case: [the child has its parent's breakpoints, and no program runs for them](inherited-probes.md). Three more ways were weighed, against the sources of Linux 6.1 and 6.12.

| Option | Why not |
|---|---|
| Probes by file, for all processes | The kernel has no consumer that runs for all and is placed in some. They [corrupt copies](../bugs/collector/breakpoints-in-copies.md) of the library in every process of the host |
| An inherited perf event on a probe in tracefs | Each new thread and fork takes `event_mutex`, which a removal of any other probe holds through grace periods. With `remove_on_exec`, each exec of a child runs `uprobe_apply`, which stops all forks. Without it, every descendant's copies get breakpoints. Not built |
| Hardware breakpoints, which are inherited and change no memory | A hit took 9.6 µs on this VM, against 0.7 for a uprobe, and each sleep 5 to 7 µs more. A thread has four, and OpenSSL needs seven. One child's cannot be removed without the others', so a lasting worker would pay for life |

So such requests have no status, which answers count as unseen, and `status` gives the reason.

## Saying why

`status` advised a proxy that uses Go to a host whose proxy was in Go. The watchers know the reason, so it now travels in spare bits of the batch's blind spots, and the log adds the port and pid. A list of pids and ports in each batch was written first, and dropped: it changed the header and two messages, for what the log already has.

**Tests.** `test_a_go_server_that_does_not_run_has_probes_for_its_first_request`, `test_each_request_has_its_own_endpoint_and_status`, `tests/collector/test_unread.py`.
