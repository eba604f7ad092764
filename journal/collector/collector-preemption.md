# Programs that are preempted

## The problem

Up to Linux 6.19 a tracepoint's program runs with preemption off. Commit a46023d5616e, in 7.0, ended
that for ordinary tracepoints, and 439ebd5b5708 later for those of system calls: `__bpf_trace_run` now
only keeps the task on its CPU. Its guard against recursion is still one counter for each program and
CPU. So while a task lies preempted in `on_sys_enter`, the kernel skips that program for every other
task there. We read this in the patches as they were posted to the kernel's lists. A later one would
make the guard a task's own; nothing below depends on whether it is merged.

Our machine runs 7.3 with `preempt=none`, and Debian's kernels are older. So we built Debian's 6.12
source with `CONFIG_PREEMPT`, changed `__DO_TRACE` to call `migrate_disable` and `rcu_read_lock`
wherever its caller is preemptible, and ran it under QEMU's emulation. In `workload crowd`, four
threads on one CPU write to and read from Unix sockets, and two of them nap often. The collector lost
44% and 53% of the events in two runs, all counted, and flagged 26,654 of 26,681 positions `unsure`.

## What was wrong

| What happens | What followed | Now | Found by |
|---|---|---|---|
| A program is skipped for long | A gap in nearly every poll, for an untraced task's call too | Stand-ins | The run |
| An exit is skipped | The socket kept a call in progress, and was `unsure` for good | The thread's next entry ends the call | The run |
| An exit and the next entry are skipped | The second call's result was reported with the first one's kind and object | The call's number and first argument are compared at the exit | Reading |
| A whole call is skipped | Later positions on its Unix socket were shifted, and marked sure | After any such loss, counts are `unsure` until they have been repaired | Reading |
| The ring fills between the test for room and the taking of a slot | An unread event was overwritten, and the reader stopped at it for good | Compare-and-swap, in place of 16 spare slots | Reading |
| Several tasks lie preempted in half-written events | Progress was true, but moved only when all rings were whole at one poll | Each ring has its own time | Reading |
| Another arrival comes between the two programs on `sk_data_ready`, as an interrupt can on any kernel | The first was reported twice, and hid one loss from the count | A mark for each place on the stack | Reading |

Order was never at risk: an event is stamped after its slot is taken, and the reader sorts by time and
stops at an unfinished slot. The scheduler's programs cannot be preempted, so the vote among neighbours
is safe.

## Options for the skipped runs

| Option | Verdict |
|---|---|
| `bpf_preempt_disable` around the program's body | The task is then preempted at the matching enable, with the guard still raised. Not built |
| A perf event on `raw_syscalls`, which still runs with preemption off | It needs the event's number from tracefs, which the packaged service and most containers cannot read. Not built |
| Copies of the two programs on the same tracepoints, which act only if the first did not | Chosen, with two copies of each |

A mark for each task says which end of a call was handled last, so a copy knows whether to act, and the
kernel's count of skips less the copies' count of rescues is what was lost. In a run of 520 batches, 145
of the first 157 had a loss, while the copies were being loaded, and 5 of the other 363. Emulation
makes both the load and each program some tens of times slower than on a real processor.

The copies are loaded at the first skip, on a thread of their own. Loading them at the start took that
from 1.1 to 2.2 s of CPU on a busy machine, and attaching them would slow every call on kernels that
never skip. The price is a gap or a few in a collector's life.

## What failed, and what is left

The first marks for arrivals were the stack address alone, in one table for all CPUs. The test with
steered packets lost 1 arrival of 6,000: a mark stays behind when the second program is the one that is
skipped, and it then fitted the next packet. It now includes the socket's sequence number. On paper,
two CPUs would also have shared a place in that table on four machines in ten, so each has its own.

A task that is preempted between a skip and its rescue counts as a loss if a poll falls in between. If
it then goes on in the very poll in which another event is truly lost, the count is right, but that
second gap is not marked. A task that stays preempted in a half-written event holds back progress, and
the other CPUs' events wait in the collector's memory meanwhile. No real kernel that preempts has been
tried.

## Dating a skip

The kernel counts skips and does not say when, so a gap began at the last poll. Once the collector [slept for longer](sleeping-collector.md), the first gap grew from 20 ms to 250.
But a skip needs a task that lies preempted in the program, and such a task cannot migrate. The program at switches sees that in its `migration_disabled`, notes the time and wakes the collector, which polls every 20 ms until none is held. A gap begins at that time.

Two versions were wrong, and both errors cost only CPU. Each program's own run counts in that field, so every switch seemed to hold a task; the test of the bell showed it. Then the kernel's pinned threads passed for held, and an idle collector woke 25 times a second in place of 7.
No kernel that preempts programs was at hand, so the dating itself has not run. A skip with no time is dated to the last poll, as before.
