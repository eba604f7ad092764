# Two classes had one name

**Found by** a crash of every `why`, after a member was added to the class that searches for rises.

**Cause.** That class and one of the collector were both `stitch::Watch`. Their destructors had one symbol, and the linker kept either. Until then each had happened to be inlined.
Unit tests link only one of the two.

**Fix.** The first is `Lookout`. A search of all headers found one more pair, `Traffic`, of which the network's is now `WireTraffic`.

**Cost.** None.

**Tests.** Any end-to-end test that asks `why`.
