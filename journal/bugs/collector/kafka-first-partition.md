# Kafka's first partition spoke for a whole write

**Found by** the outside reading of what 0.4.0 assumes of other software. It was not run on a broker.

**How it would show.** A write to two topics has not failed if the sound one is listed first. The end of a transaction has no status.

**Cause.** Only the first error code of a reply was read.

**Fix.** The worst code in the reply's first 1,024 bytes counts, which is some thirty partitions. The end of a transaction has its code. It cost nothing.

**Test.** `Kafka.AWriteFailsIfAnyPartitionDoes` and `Kafka.TheEndOfATransactionHasAStatus`.
