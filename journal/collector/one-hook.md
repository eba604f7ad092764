# One hook for a system call

## The problem

The collector cost saturated nginx 13.6% on a quiet machine, and an untraced neighbour 8.8%. Empty
hooks were over half of that, so the count of hooks had to fall. Throw-away programs had put a design
with only an exit hook at 0.65 to 0.7 of the harm, and one with no hook for calls at 0.4 to 0.5. The
second loses pipes and eventfds, and with them process pools. It is not built.

## What the entry gave, and what gives it now

| The entry gave | Now |
|---|---|
| What a sleeping or waking thread is doing | The hooks at a switch and a wake read the saved registers, and report the entry then. `-ENOSYS` in `ax` tells a call under way from one that has returned |
| A write's start | TCP's `tcp_wstamp_ns`. For pipes and Unix sockets, 3 µs before the exit, so that a busy reader does not come first |
| A TCP position | The socket's counter at the exit, less the bytes |
| That two calls overlapped | TCP: the exits' bytes do not add up to the counter. Pipes: two threads' exits within 10 µs, which is a guess where the rest is exact |
| What a close closed | A table of descriptors in user space |

The change of TCP's state could have told of a close, but it has nothing for Unix sockets or for a
connection that was reset. The table also gives the sockets of a process that ends without closing
them. Its one trap is that a descriptor is free for another thread well before its close returns, so
the exit says what has the number by then.

Lost: time on the CPU inside a call before its first sleep is now plain running. For `fdatasync` of
1 MiB that was 0.1 to 0.5 ms.

## Results

Sixteen scenarios of the suite, chosen for pipes, pools, proxies and locks, were recorded with both
designs at once. Blocking threads and pools had 99.93% exact graphs with either, and no wrong link
was proven in 131,510. `haproxy_busy` fell to 49% and 37% in those runs, with 1,000 connections
queued on an overloaded machine, and had 99.8 to 100% in five later ones.

`python3 -m lab.overhead.slices`, on a 32-vCPU VM with a load average of 50 and a dozen other
collectors on the same tracepoints. Those keep the kernel's slow path on in the untraced slices too,
and take the first cache misses, so all figures are low. Change in the servers' CPU for a request, in
percent, with 90% intervals:

| | f5fd572 | One hook, `--kernel-only` | One hook, with framing |
|---|--:|--:|--:|
| nginx | 8.8 (5.7, 12.5) | 7.5 (4.9, 10.1) | 12.0 (8.3, 15.9) |
| The same, an earlier run | 8.0 (5.1, 10.1) | 5.6 (4.4, 10.1) | 11.9 (8.9, 16.3); with both hooks 16.2 (13.7, 18.4) |
| nginx and memcached | 9.9 (7.8, 12.3) | 5.2 (3.4, 8.3) | 10.4 (6.8, 14.1) |
| nginx as a neighbour | 6.5 (3.3, 8.3) | 5.9 (1.2, 8.0) | 4.5 (1.0, 7.0) |
| Both as a neighbour | 6.1 (4.1, 8.4) | 5.2 (2.0, 6.8) | 1.4 (-0.7, 3.7) |
| Payments | 2.2 (-1.8, 4.1) | 2.7 (0.3, 5.8) | 3.5 (0.2, 7.7) |

Dropping the entry hook gains about what reading HTTP/1 costs. With framing, the aim of 0.7 of the old
loss is missed. The payments' p99 was set by the crowd, and showed nothing for any design.

## Wrong guesses

- Slots of 48 bytes, to hold both ends of a call, made a ring hold too few for a loop of cheap calls.
  A call now takes a second slot of 32 only if it needs one.
- I let a pipe's writer catch up whenever the reader had counted more. With four writers that
  shifted sure positions by one write, in one run of four. Counts that differ on an empty pipe now make
  it unsure, and are repaired only if they still differ a second later.
- Comparing only exits missed a write that was passed in the instant before its preemption. Entries
  now count too. A Unix socket takes 15 to 45 µs from its bytes to the exit on a crowded machine, so
  it gets 50 µs, and 2 ms once two threads have met on it.
- 3 µs was not always early enough: about one write in 5,000 to a busy loop's pipe was reported after
  its read. `pool_hands_back_saturated` fell to 83% and 90% in two runs of seven, and the one that I
  kept had three such writes. Such an entry is now moved. My first version missed a write that
  had also woken its reader, and one run of six had 95%. With that mended, twelve runs had 99.77% or
  more, and no write after its read.
- Starting takes about twice as long, since three programs now verify the code for a call's entry. I
  blamed a loop of 500 turns, and bounding it changed nothing: the work is spread evenly.

## Switches that the kernel does not report

On this kernel up to 3 events in 10,000 of a crowded host are a missing switch or wake. They are
counted from the events around them and logged. They are not a reason of `lost` in the stream: that
count means a gap, and it would then never be zero on a healthy host.
