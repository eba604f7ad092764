# Wrong guesses that have no better one

Each fix here was worked out and not made, since it breaks a commoner case whose events are the same.

| Bug | Fix | What it would break |
|---|---|---|
| A job that a thread or goroutine starts by the clock in mid-request is `proven` (`SideJobs.*`) | Prove no call to a port that its endpoint seldom calls | A cache miss or a rare branch has the same events. When such a call makes the tail, a right verdict would turn `inferred`. A job that runs often, or calls the usual server, would stay proven |
| A lost host's calls to a new port count as requests (`LostCallers.AreKnownAtAPortThatTheyHadNotCalledYet`) | Know the host by its address alone | Every other client at that address, such as a pod behind the same node, would have its requests hidden for an hour. Now that is so only at the ports that the host called |
| So do its calls through NAT (`DeadCollector.NorAreThoseThatItCallsThroughNat`) | Learn the translated address from callees that were matched | That address is shared by all clients behind the NAT. A final result would also depend on windows long past |
| And all its calls after an hour (`DeadCollector.ItsHostsCalleesAreNoRequestsAfterAnHour`) | Never forget it | An untraced client that gets the address of a dead pod would be hidden for good |
| After a restart, the calls of an older request count as requests (`collectors/calls_across_a_restart`) | Keep the host lost for 30 s more | Callees of its background jobs would be hidden after each restart. Hiding only those whose thread later replies to an unseen request needs a hop for that request, and was not tried |
