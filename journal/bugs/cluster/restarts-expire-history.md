# Very many restarts expired results early

**Found by** reading the list of all that deletes results.

**How it showed.** Past 100,000 eras, which is a failure or a repair every 25 s for four weeks, the oldest results expired.

**Cause.** The seal lists every era, and was one value in etcd, which takes 1.5 MiB in a write.

**Fix.** Runs of older eras are pages with keys of their own. A hash of each era says whether it begins a page, so pages stay the same while eras come and go at the ends, and a seal writes only the new ones.
They lie beside the seal and are read in the same transaction, so nothing else knows of them.

**Options.** Shorter ids only double the limit. Merging old eras' results into one series would fold their sums in another order, and so change final blame. Holding back new eras would stop fresh answers.

**Cost.** Every read of the seal and every message with the catalog still has all eras, at 11 bytes each, and each era has its own files. So such a cluster is slow, and was not run whole. A reply of etcd bounds them at 5,000,000, which is more than four weeks have windows.

**Tests.** `Catalog.AnyNumberOfRestartsDeletesNoHistory` and `ControlTest.ASealWritesOnlyItsNewPagesAndIsReadWhole`. The random faults passed 300 seeds with a page for every second era.
