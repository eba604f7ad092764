# The loop and the transport

## The problem

A batch holds about 30,000 events, so at 50 ns an event a stitcher has 1.5 ms for all that it does to
one. It is received, sent to the follower, and answered twice. A thread wake-up on these virtual machines
costs tens of microseconds, so a design that hands each message between threads spends several percent
of the budget on that alone.

## The first version, on gRPC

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

## Leaving gRPC

gRPC carried only our own frames. It added HTTP/2, a copy of each message and its own timer thread, and did nothing
that the frames did not. So they now go straight over TCP, and the loop sleeps in Asio's reactor (69ad732). gRPC stays for etcd,
on a thread of its own. CPU of a call and its reply in us, two runs each, alternating, on an overloaded machine:

| Size | gRPC | TCP | gRPC with TLS | TCP with TLS |
|---|--:|--:|--:|--:|
| 100 bytes | 39, 45 | 29, 30 | 49, 57 | 44, 46 |
| 150 KiB | 119, 134 | 64, 66 | 266, 315 | 223, 216 |
| 1 MiB | 671, 731 | 298, 370 | 1,340, 1,344 | 1,461, 1,293 |

The first TLS was Asio's stream, and lost to gRPC: 294 us against 243 at 150 KiB. It makes a system call for each 16 KiB
record. OpenSSL on memory buffers, with 64 KiB to a call, replaced it (e6373fe).

We had expected gRPC to be most of the loop's cost. In a live cluster the loop fell only from 18.5 to 15.3 ns an event.
The profile that remained was flat: wake-ups, the kernel's TCP and cold caches, some 27 us a message whatever its size.
So the next gains came from fewer messages.

## Fewer messages

`stitch-lab traffic` was written to see which there are. One node of 32, with 3 live hosts each, counted:

| Method | Messages received | Share |
|---|--:|--:|
| The join's letters, and the empty replies to its own | 8,590 | 55% |
| Heartbeats | 4,419 | 28% |
| Surveys | 1,728 | 11% |
| Appends and their copies | 684 | 4% |

- **Letters have no reply** (24f94ae). A partition tells the coordinator to whom it wrote, and the next round waits for that
  many. It also saves a round trip in each barrier. With 16 nodes the loop fell from 62 to 55 ns an event, side by side. The
  price is that a lost letter is noticed by a timeout, and ends the chain even in the load.
- **Two appends a window, not five** (8439601); see [shipping](shipping.md#batches-wait-for-company). The figures above are after that.

## Bytes

The same count gave, for each event that a node owns: 1.8 bytes from its collector, 1.8 to its follower and 1.8 as a follower,
0.9 each way in the join, and 0.6 each way in second copies of results. That was before batches shrank to 1.4 bytes. Checkpoints
are about 2% of the copies.

The largest item that could go is the owner's send, if collectors sent to both nodes. That was turned down on paper: it
doubles what leaves a traced host, to above the target of 3 bytes an event.

## What waits behind what

Copies of batches and results have a third connection, so that a rebuild of some megabytes never stands before a letter.
Slicing jobs let up to four of the join's jobs pass, since a round waits for its slowest node. Both were chosen by reasoning,
and not measured apart.

## Silence, names and expiry

- **Both ends give up a silent connection, the caller first.** If only the stitcher did, it could hang up on a letter that is on its way,
  and a lost letter ends a chain of the join. Pings would do as well, but need a new kind of frame.
- **A thread for each name.** Asio looks names up on one thread, and waits for it at exit, so one dead name server entry delayed every other
  peer. A pool of a few threads only moves the limit. Lookups of one name are shared, which bounds the threads by the names, and lets an
  answer that takes over 3 s still arrive.
- **Expiry is compared with the wall clock at each read and write,** not set as a timer, which a stepped clock or a suspended machine would outlast.
  It turns a slow decay into a stop of the whole cluster at one instant, hence the daily warning.
