# A collector that started while the network was down lost its backlog when that returned

**Found by** the outside check of clients' records: in 6 of 14 outages of 8 to 12 s, about all that a new collector had spooled was `late`. 0.2.0 did the same.

**Cause.** The seal waited for the hosts on the roster, and leapt over the outage as soon as they were back. A new collector needs a connection, a roll call, the time and an open first.
Only a stitcher that took over the seal listened for such newcomers.

**Fix.** The seal also waits when a live host returns from 2 s of silence or more, or a new one comes with so much unsealed backlog. It waits as long as that outage, up to 4 s. No seal is held for longer than 4 s, however many return.

**Options.** Waiting whenever the seal leaps would also have delayed `retire`, and each slow step under overload.

**Cost.** After such a silence, final results resume up to 4 s later. Provisional ones do not wait.

**What is left.** A new collector that is cut off alone is not waited for: nothing tells of it.

**Tests.** `Losses.TheSealWaitsForACollectorThatStartedInAnOutageOfTheNetwork` and `clusters/start_while_cut_off`.
