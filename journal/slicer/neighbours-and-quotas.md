# Neighbours and quotas are recorded

## The problem

A switch had room to name two untraced threads. With more of them, the busiest was blamed for the others' time. Before Linux 6.18, a thread that woke in a throttled cgroup was shown as waiting for a CPU.

## Options

| Option | Result |
|---|---|
| Send every switch of untraced threads | The cost would grow with work that we do not trace |
| Guess throttling from an idle CPU | It fails on a busy host, which is where the two are confused |
| **Count in the kernel, and tell at the next traced switch** | A few events, and only after a wait |

Each CPU keeps the time of eight untraced threads, and one sum for all others. `kCpuWait` events carry these, and the slicer shares the wait by them. The others' part has no holder. The same event carries the time for which the thread's queue was throttled.

Threads with different names can belong to one neighbour. If no thread stands out but one process does, the verdict names its busiest thread "and other threads of" that process.

## Results

Waits were shared rightly in 12 of 12 requests with two neighbours, and in 11 of 11 short ones. `tests/guest/test_quotas.py` passes on Linux 6.1 and 6.12.

The script with four neighbours expected equal shares, and got them in only 7 of 10 waits. The kernel had really given them unequal turns. So it now compares with a second collector that traces the neighbours.

A goroutine's wait for a CPU still has no holder if it spans more than 16 turns of its thread.
