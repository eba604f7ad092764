# A frozen collector did not pass a signal on, if its group later got the same one

**Found by** the second outside check of the collector. The command got one of two signals.

**Cause.** The kernel makes one of equal signals that wait, and only the last time at which each process was sent one was kept. So the group's signal hid the collector's own.

**Fix.** The kernel side counts them and keeps the last eight times. Each of the collector's is passed on unless the command was sent one within 0.1 s of it.

**Cost.** 18 kB of kernel memory.

**Tests.** `SignalRelay.*`, `collectors/frozen_drops_signal`.
