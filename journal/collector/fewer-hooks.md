# Fewer hooks, and the level without system calls

## The problem

With one hook for calls and with framing, saturated nginx lost 19% of its throughput where 0.1.0 lost 12.5%. Even `--kernel-only` lost 13%. The aim is 0.7 of 0.1.0's loss.

## The roofline

A request to that nginx is two system calls, one packet in and one out. Earlier throw-away programs, on a quiet machine, give what each design costs before any product is built on it:

| Design | Loss | Of 0.1.0's 13.6% |
|---|--:|--:|
| Hooks on arrivals, switches and socket transfers, all empty | 3.0% | 0.22 |
| An exit hook that writes one record for each call | 9.0% | 0.66 |
| Reading 9 bytes of every transfer adds | 4.2 points | 0.31 |

So the exit hook with a read at every transfer cannot go below about 0.97 of the old loss, and the aim is within reach only of `--kernel-only`. The cost is in crossings, not in work: this processor's guards
against speculation make every indirect call and every return a misprediction.

## Where it went

`perf record -g` on the nginx worker with no other collector running, as shares of its samples:

| | 0.1.0 | Before | After |
|---|--:|--:|--:|
| Programs at a call's entry and exit | 4.7% | 7.2% | 5.9% |
| Of that, `bpf_probe_read_user` | | 1.9% | 2.3% |
| Arrivals, with their dispatch | 1.9% | 1.6% | 1.0% |
| Programs run for each packet of the machine | 2 | 3 | 1 |

## What was changed

| Change | Gain |
|---|---|
| The hook on `tcp_probe` comes off after 5 s with no unsent bytes. A sweep catches up when it is back | With the next, 0.6 points on the server. An untraced neighbour's loss went from 0.74 of the old to 0.43 |
| The stand-in for arrivals comes off if the kernel has skipped none in 5 s, and returns for good at the first | A tracepoint with one program is a direct call |
| The usual excerpt and the usual look at TCP's counters call none of our functions | 7.2 to 6.6% |
| The excerpt is written after the slot is taken. A fifth of the program's own samples were on that locked instruction, which waits for all earlier stores | Nothing alone: the wait moved to a load from the new record |
| The test for kernel TLS read a line that the kernel never touches. It is now part of the shortcut's tag | Nothing alone |
| Those two, with that load taken from the stack | 6.9 to 5.9%, in five alternating pairs |
| Headers that framing does not read are passed over by their first letter, and excerpts are prefetched | The collector's process from 2,170 to 2,020 ns a request. 0.1.0 takes 710 |

The stand-in's absence has a price. Arrivals that are skipped in the one poll before it returns are missing, once in a collector's life. The read that follows tells the same, so they count with the missed switches.

An earlier experiment had found that a ring's cold lines cost nothing. That held for the ring of events, whose stores no locked instruction follows at once.

## On a quiet machine

An idle 8-vCPU AMD EPYC VM, `python3 -m lab.overhead.slices --neighbour`, with the first three changes:

| Change in | 0.1.0 | Default | `--kernel-only` | No hook on calls |
|---|--:|--:|--:|--:|
| nginx's throughput | -15.9% (14.3 to 18.2) | -16.5% (15.0 to 18.8) | -12.0% (8.2 to 15.2) | -18.4% (15.9 to 20.0) |
| The same as a neighbour | -8.5% (5.1 to 14.2) | -3.7% (1.6 to 6.3) | -7.6% (3.2 to 10.5) | -6.9% (3.7 to 9.5) |
| Payments' p99 | +3.0% (-0.5 to 6.0) | +5.9% (2.5 to 9.7) | +0.3% (-2.3 to 4.6) | +4.8% (1.7 to 8.6) |
| The collector's process beside nginx, of a CPU | 3.7% | 12.8% | 4.9% | 12.5% |

The default is at 1.04 of the old loss, from 1.5, against a floor of 0.97. The aim is missed. The neighbours' intervals are wide: the default and `--kernel-only` run the same programs for a neighbour, and differ by 4 points.

## The level with no hook on system calls

It was built, and removed in the next commit. Socket transfers came from `sock_send_length` and `sock_recv_length`, with framing. Any other call was seen only if it slept or woke a thread, with a guessed result.
I expected it to cost about half. But nginx makes nothing but socket calls, so as many hooks fire, and it was no cheaper on either workload.

| Exact graphs, one run each on a crowded machine | Exit hook | None |
|---|--:|--:|
| `pool_idle`, `java_pool`, `nginx_python_postgres`, `holder_computes`, `slow_syncs`, `go_mutex` | 99.9 to 100% | 99.8 to 100% |
| `node_fan_out` | 100% | 95.4% |
| `asyncio_fan_out` | 99.95% | 89.5% |
| `pool_hands_back` | 94.8% | 23.0% |
| `haproxy_splice` | 100% | 0.5% |
| `process_pool` | 99.4% | 0% |

Both named the three planted causes. The exit hook stays the only level. File-heavy hosts would gain from the other, which was not measured.

## Sampling stacks

The timer's program takes 14 µs for a traced thread (`python3 -m lab.overhead.programs`). The interrupt itself takes 21 µs in a nested VM, from a loop of fixed work under a timer of 10 kHz.
At 97 a second, that is 0.34% of a busy CPU. `lab.overhead.slices` leaves the timer on in its untraced slices, so its figures lack this part.

## Linux 6.1

Small additions to the program on switches took its chain of calls to 544 bytes of stack, and 6.1 refused it. Only booting that kernel showed it. A test now sums the frames
from the compiler's assembly, by a method that gave the verifier's 544 for that build.

## Not tried

`fexit` programs on single system calls, which would spare untraced processes the slow path; and reading a write's bytes from the socket's own pages, which needs no helper.

## The last quiet run

At d8eb0ef, with 400 s for each workload, nginx lost 14.4% against the release's 15.3% (0.94 of it), 8.6% with `--kernel-only` (0.56), and 6.0% against 9.6% as a neighbour (0.62). With memcached the three ratios were 0.84, 0.62 and 0.50.
The earlier quiet run, two changes before and on another machine, had given 1.04, 0.75 and 0.43. So reading messages costs about six points, and that is all that stands between the default and its target.
