# A renamed host, or one that shared its name, had no unwatched time

**Found by** the outside check of the operator's tools.

**How it showed.** A collector was stopped for 10 s. One of 182 requests was listed, and neither the answer nor `audit` said why.

**Cause.** A stopped host's next collector was sought by name, and shared names were skipped.

**Fix.** It is sought by [the one rule](../../cluster/the-same-host.md). A clone that ran all along does not count. The period bears the name under which the host came back.

**Test.** `Absences.AreTheTimesBetweenEachMachinesCollectorsWhateverTheirNames`, on generated fleets with renames, namesakes and shared images. The gate runs 30, and 200 passed.
