# Most signals never reached a traced command

**Found by** the second outside check of clients and connectors.

**How it showed.** SIGTTIN, which adds a worker to gunicorn, stopped the collector. SIGALRM and SIGRTMIN+3 killed it, and the command ran on untraced.

**Cause.** Seven signals were listed to be passed on.

**Fix.** All are, but those that stop, continue, kill or report a fault. A SIGTTIN or SIGTTOU from the terminal still stops the collector, so that a shell sees its job stop.

**Cost.** None.

**Test.** `test_signals_are_passed_on`.
