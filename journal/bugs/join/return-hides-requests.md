# After a restore or a retired host's return, up to 10 s of requests were missing from unmarked windows

Found by an outside check of operations: 0 of 148 requests on kept connections were listed. Their events were booked as `background`.

**Cause.** A new tenure has a new slicer, which knows no socket or thread. The collector defined them again only every 10 s, and the host's absence ended with the tenure's first window.

**Fix.** The collector defines everything again when it is told that its stream is not open. It does so too when batches begin to go to the spool, since a new tenure would begin with those.
Its open says from when the definitions are whole, and the absence lasts until then: about a second. For a collector of an earlier release that is 10 s.

Putting the definitions into the tenure's first batch, as a replay does, would lose nothing. But a batch must always be sent as the same bytes, and the collector would have to decode its spool.

**Cost.** One more round of definitions, as there is every 10 s anyway, whenever the cluster is away for a second. It was not measured.

**Tests.** `Losses.ANewTenureIsSoonGivenTheDefinitionsAndKnowsFromWhen` and `Absences.LastUntilAStreamThatGoesOnHasDefinedItsSockets`.
