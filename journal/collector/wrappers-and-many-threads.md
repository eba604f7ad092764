# Go's TLS behind wrappers, and Python with many threads

## Traefik's TLS was not read

Traefik 3.7.1 had no endpoints or statuses, though the manual promises Go's TLS. The first guess was a change in Go 1.26. It was wrong: a plain server from Go 1.26.3 was read.

A probe finds a `tls.Conn`'s socket by descending through whatever wraps it, and knew a wrapper's inner connection only if the field's type was exactly `net.Conn`.
Traefik's wrappers hold its own interface, which adds `CloseWrite`, and one of them has a pointer first.

| Option | Result |
|---|---|
| List Traefik's types in the plan | Not built. It mends one program |
| Take any interface field with eight methods or more | Not built. Plaintext must never go to another socket, and a count proves nothing |
| **Take an interface that lists `net.Conn`'s own `SetReadDeadline`** | Chosen. The linker keeps one copy of each method's name and type, so the lists have the same word |

The search runs only where the quick way, `net.Conn` as each first field, has failed. Its cost was not measured.
With the real Traefik, 0 of 20 requests had an endpoint and status before, and 20 of 20 after, over HTTP/1.1 and HTTP/2.

## A Python server with 2,000 threads took most of a core

For each thread that used a socket, the collector walked the interpreter's whole list of threads and read the process's mappings, which grow by two for each thread. It did so again every few seconds, for ever, since such a thread may yet start an event loop.

The list and the look at the mappings are now kept for 0.5 ms for each thread in the list. Ten threads are thus listed anew after 5 ms, and 2,000 after a second.
We considered walking only the new head of the list, and dropped that: a reused address ends the walk early, and hides a thread for good.

At 1,000 requests a second over 2,000 threads, in the first 30 s, the collector took 0.70 cores before and 0.094 after. Each is one run on a busy machine, of `tests/live/collectors/python_with_many_threads.py`.
