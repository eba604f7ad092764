# Another machine with the same name ended the wait for a host after 5 s

**Found by** the review of the design, and shown by the outside check of the operator's tools.

**How it showed.** A collector crashed with events in its spool, and another machine started under its name. The first was back after 30 s. By then 34 of 86 requests were final, and split.

**Cause.** A closed connection and a namesake together counted as a death. They prove that a collector is gone, but not that its spool is.

**Fix.** That rule is deleted. A namesake on another machine takes a host's place only once the host is given up.

**Cost.** Such a host keeps results provisional until it returns or is retired, like any dead one.

**Test.** `Losses.AKilledCollectorIsAwaitedThoughAnotherMachineHasItsName`. It replaces the two seeds of `AKilledCollectorIsReplacedAtOnceFromAnotherMachine` that demanded the bug. The two in which the spool moves along stay.
