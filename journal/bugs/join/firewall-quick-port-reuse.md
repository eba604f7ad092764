# Behind a firewall, calls from one port took each other's callees

**Found by** the outside check of the requests, and by an audit of the closed issues.

**How it showed.** With `--behind-firewall` and 300 free ports, 7,029 of 12,000 graphs were wrong. A callee whose caller had given up also went to a later call from the same port. The graphs with a hop too many said `complete`.

**Cause.** A hop met any call whose time overlapped its own, though none can begin before its call. Starts were kept in units of 134 ms.
And a hop took the first call that the join saw, while its own was still open or lay in another window.

**Fix.** A hop must begin during the call, to within the skew bound. Starts are kept to 1 ms, in the same bits, and open calls carry theirs too.
The call that began nearest wins, in whichever window it is. If that one is still open, the hop waits for it. Now none of the 12,000 is wrong.

**Cost.** About 4 bytes for each open call through a firewall. Clocks that differ by over half of the time in which a port recurs still mislead.

**Still open.** A call's time is that of its connect, so one whose SYN was repeated is further from its callee than the port's next call is (`graphs/firewall_syn_retry`). The time of its first write would mend that, and is not kept.
On a busy machine `graphs/firewall_quick_port_reuse` has bursts in which a port recurs within 1 ms, which the starts cannot tell apart. Up to 412 of the 12,000 are then wrong.

**Tests.** `JoinTest.ALaterCallFromTheSamePortTakesNoCalleeThatWasGivenUp`, `JoinTest.CallsFromAPortThatIsSoonUsedAgainKeepTheirCallees`, `graphs/firewall_quick_port_reuse`.

**Later.** A call with two callees at one position is now `ambiguous`. In a run with 23 wrong graphs of 12,000, 3 said `complete` and now none does. Finer starts were not built: real clocks differ by more than the millisecond that they would resolve.

**Three in a row.** If every callee moves along by one, the calls in the middle have one each, and said `complete`. Now each end doubts a request that begins within 12 ms of one on an earlier connection with its addresses.
That is twice the 5 ms by which clocks may differ, and two units. The earlier request may have been filed, and needs no mark: a wrong pair has the later of two rivals at one of its ends (`Reuse.*`).

| Option | |
|---|---|
| The linker marks a hop whose second nearest call is nearly as near | Its rival may come in a later window, after the hop was taken. The mark would also have to go through plans, residues and stored graphs |
| Hold each hop back for 12 ms, to mark the earlier rival too | It would only add doubts to graphs that are right, or that lack a callee and say so |
| Starts in units of 16 µs | Right on one machine, where tests run, and nowhere else |
| **Each slicer marks the later one** | Taken. No format changes |

The live test allows 5% of graphs to be wrong, and now only those whose port did recur within 3 ms. In three runs 0, 4 and 30 of 12,000 were wrong, all marked, and 2, 1,013 and 519 were doubted.
