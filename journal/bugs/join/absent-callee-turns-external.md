# A late or blind host passed for an untraced peer

**Found by** the outside check of the ledger of clients' requests. The outside check of clients' records found the first case.

**How it showed.** Requests were `complete` without their callee, whose time was `external`: provisional ones after 60 s of lateness, all 1,284 fresh ones when the host lagged from its start, and 439 to 874 *final* ones when its collector was paused, killed or retired for 85 s.

**Cause.** The linker forgot a server 60 s after its last hop, whether or not anyone had been watching it. And the join of fresh windows learned servers only from what it read itself.

**Fix.** Each server is kept with its stream. It does not lapse while the roll says that this stream has missed time, for up to an hour, unless its collector was stopped on purpose. For provisional results, every join tells the album where each stream serves, and a linker that lacks the stream is given those servers.

**Wrong turn.** The first fix held *all* servers while any host had been unread for 30 s. It did nothing for final results, nor for a host that lags from its start.

**Cost.** Eight more bytes for each server in a residue, and up to 4 KiB for each stream in etcd. Windows that used the album's servers are joined again even if the host never returns. A server that no join has seen yet is still `external` in provisional results.

**Tests.** `Origins.AHostThatIsAwayForLongerThanTheHorizonIsStillTraced`, `Origins.SoIsOneThatFreshWindowsHaveNeverRead`, and the live script `clusters/late_callee_turns_external`.
