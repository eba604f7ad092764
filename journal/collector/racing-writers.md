# Threads that race on a pipe or Unix socket

**The problem.** A pipe or Unix socket has no sequence numbers, so we count its bytes at each call's exit. If a CPU stalls between a call's bytes and its exit, another thread's call is counted first, and both get each other's position.
[We had flagged](one-hook.md) exits of two threads within 10 µs to 2 ms. An interrupt or a hypervisor can stall for longer. Four racing writers then got wrong positions that passed for sure, which showed only in emulated guests.

`workload overtake` shows it on any machine: its `sendmmsg` has one byte, and then a thousand empty messages. The old collector fails that test.

| Option | |
|---|---|
| A longer bound | Any bound is a guess, and flags threads that only take turns |
| Read a pipe's own cursor: its head, and the end of its last buffer | Exact for `write` on pipes. Not for splices, and a Unix socket has none |
| Compare what is queued with the counts | A write and a read of one size that are both under way cancel out |
| Look at what the other CPUs are doing | A cache miss for each CPU and transfer, and blind on the way back from a call |
| A call began no earlier than its thread's last event, so flag all others' transfers since then | Needs no constant. But workers that compute and then write always overlap by it, and a batch may have left before the slow call shows |
| A program at every call's entry | Exact. All calls of the machine pay, on hosts that share nothing too |
| **The fifth, until it first finds a race, and then the sixth** | Chosen |

Only the last was built. The program enters calls on pipes and Unix sockets just as a sleep does, so the kernel side's count of calls in progress, which was there already, becomes exact. It comes off after ten minutes without a race.
Eventfds do not ask for it, since nothing goes by their positions. The three bounds and the rule for bursts are gone, and threads that take turns within 2 ms are now sure.

**What is left.** If a poll falls inside the very first race in ten minutes, the transfers that passed the slow call have been sent as sure. The slow call itself is flagged.
The rest of the poll that finds a race is unsure for that object, which is up to 250 ms.

The program's cost for each call is not known: on a crowded machine, a loop of `getppid` varied by far more. Loading it took the collector's start from 1.9 to 2.2 s, in one run.

One run each of `pool_hands_back`, `nginx_unix_socket` and `haproxy_splice` had 100% exact graphs, and `process_pool` 99.93%.
