# A second collector of the same processes was not refused

Found by the outside check of the collector. One in a container beside its node's, or on a daemon that another's command had started, made 200 requests of 100. Claims on processes had since cut that to 101, with no refusal. A lead added the spool of a second collector that never reached the cluster.

**Cause.** No system call names the PID namespaces above the caller, and a daemon has lost the parent through which it is traced. A spool did not say what its collector had traced.

**Fix.** A small BPF program reads the namespaces. A process that sleeps is claimed too, and a collector whose `--pid` is taken when it first sees it closes its stream and exits. The spool's note has the collector's origin, and what it has of an earlier collector's time is `late`. A process that moved into a second scope was at first still traced twice until its next claim: about 400 requests in 2,800.
Now one that is older than a tick is looked up when it is first seen, and what was already reported of it is left out. Looking up every new process would cost a search of all locks for each fork.

**Test.** Two tests in `tests/collector/test_in_a_cluster.py`, and `Losses.TheSpoolOfASecondCollectorAddsNothingToTheFirstOnesWindows`.
