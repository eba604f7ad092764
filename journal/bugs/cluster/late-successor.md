# A death was never counted if its successor came late

Found by the outside checks of the collector, of clients' records and of readers. After a reboot that outlasted the silence limit, every count of loss was 0.

**Cause.** Only an open stream could be ended as `unclean_end`, and the successor forgot one that was not open.

**Fix.** The successor sends an [account](../../cluster/counting-what-never-arrives.md) whatever state the stream is in. We did not count `silent` itself as a loss: the host may return with all its events, and a counter must not fall.

**Cost.** One more message when a collector starts after a death.

**Test.** `Losses.ADeathCountsOnceHoweverLateAndOftenItIsTold`.
