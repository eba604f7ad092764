# The loop and the transport

## The problem

A batch holds about 30,000 events, so at 50 ns an event a stitcher has 1.5 ms for all that it does to
one. It is received, sent to the follower, and answered twice. A thread wake-up on these virtual machines
costs tens of microseconds, so a design that hands each message between threads spends several percent
of the budget on that alone.

## What was chosen

The loop itself sleeps in gRPC's completion queue. Timers are its deadline, and other threads wake it
with an alarm. A message then reaches its handler on the thread that read it, and no connection state
needs a lock. The usual layout, an Asio loop beside gRPC's callback threads, was set aside on paper: it
has two hand-overs for each message. The price is that one thread does all of a node's socket work and
TLS. At the measured cost a byte, that thread fills at several hundred MB/s, far above a node's share.

One stream per peer and lane carries all calls as our own frames, cut into gRPC messages of at most
1 MiB. Frames that queue during a write share the next one, and a large message needs no large gRPC limit.

Each reconnection makes a new channel, since an old one sits out its back-off although the peer is back.

## A wrong start: fixed windows

The first version (92acf2c) turned gRPC's bandwidth probing off and set a 2 MiB stream window, because an
earlier experiment had seen default windows grow to gigabytes over 600 stalled streams. Counting system
calls showed something else. For 2,000 calls, one after another:

| Call size | Probing | `sendmsg` | `epoll_wait` | CPU a call |
|---|---|--:|--:|--:|
| 50 KiB | off | 5,543 | 4,010 | 67 us |
| 50 KiB | on | 5,043 | 4,008 | 70 us |
| 100 KiB | off | 8,047 | 8,006 | 134 us |
| 100 KiB | on | 6,011 | 4,012 | 138 us |
| 1 MiB | off | 12,007 | 8,008 | 670 us |
| 1 MiB | on | 8,024 | 4,005 | 452 us |

Above 64 KiB, each call with probing off took two round trips. We read that as the connection's window
staying at HTTP/2's initial 64 KiB, whatever the stream's. The machine was busy, so the CPU column is rough;
the counts are not. The delay on a real link could not be measured here, as the kernel has no `netem`.

The memory that fixed windows were meant to save is not at stake: our handlers never stop reading, and
credits bound what is sent. With 300 connections into one stitcher that was frozen for 3 s, its peak was
1,022 MB with fixed windows and 1,030 MB without. So probing is on (671b350).

## Two defaults that hurt

- gRPC's own resolver stalled each new connection to a host name for 3 s on machines with no name server.
  Loopback tests never saw it. We use the C library's.
- Debian builds Abseil with deadlock detection, which showed in profiles under every gRPC lock. It is off.
