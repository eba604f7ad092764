# A refused collector left a stream open, and deleted events that only it had

**Found by** the outside check of the collector. The second half came from reading the same code.

**How it showed.** A second collector on the same processes was killed during an outage, and restarted. When the cluster returned it opened the killed run's stream, was refused, and exited. Nothing became final.
And when the first of two collectors was the one to be refused, since the later had reached the cluster sooner, it deleted its whole spool.

**Cause.** `Shipper::GiveUp` dropped the collector's own streams whole, and the process ended without regard to the inherited ones.

**Fix.** Tracing stops at the refusal, but the process drains as at any other end. The refusal tells when the other collector started. The refused one closes its stream at that time, and delivers it like an inherited one.
A collector that finds that its spool is of another cluster likewise closes its stream, and leaves it in the spool.

**Cost.** A refused collector with a spool exits some seconds later.

**Tests.** `Losses.ARefusedCollectorFinishesTheStreamsThatItFound`, `Losses.ACollectorThatALaterOneHasOustedDeliversWhatItHadAlone` and `test_a_refused_collector_finishes_the_stream_in_its_spool`.
