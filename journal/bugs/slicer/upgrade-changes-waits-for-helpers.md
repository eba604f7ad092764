# Just after an upgrade from 0.4.0, a wait for a helper is told otherwise

**Found by** the outside check of eased tests, which ran the witness's round `upgrade` from d043e59c.

**How it shows.** The round fails `equals_a_clean_run` with its limits as they are: in 3 runs of 3, one of them on 962396da. From 0.4.0 to itself it passes.
Five requests were read, all from the second after the old stitchers' end. Each has a clean run's id, hops, latency and tiers. But its wait of under 0.2 ms for a helper thread names a lock's address, and a few microseconds of it have no holder.

**Likely cause.** The slicer's state has another layout than in 0.4.0, so only the carry is read, and which threads help which is learnt again. This was not traced.

**State.** Open, and not tried. The check was not eased.

**Test.** `test_an_upgrade_changes_no_request`, which is expected to fail. It also gives the first 5 s none of their excuses.
