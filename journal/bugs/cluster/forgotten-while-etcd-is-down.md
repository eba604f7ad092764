# A collector that starts while etcd is down is forgotten after 5 s

**Found by** the check of clients' requests against a cluster under faults.

**How it showed.** A collector restarted while etcd was down, called every stitcher for 6 s, and was paused or cut off while etcd returned. About 15,000 events were `late`, and 550 of 2,900 requests were in no final result. If it was destroyed with its spool instead, `audit` had no `unclean_end` and nothing `missing`.

**Cause.** An open that got `RETRY` held the seal for only 5 s after its last call, and left no other trace.

**Fix.** Each stitcher that hears a live collector's open keeps it in `KeptOpens`, holds the seal for it with no deadline, and repeats it when etcd answers. The stream then has an ordinary tenure. Kept opens go before new ones, so that a successor finds its predecessor and reports the death. One whose stream has had a tenure meanwhile is dropped. `ingest.expect` still holds for only 5 s, since it names no host and may be from another cluster's collector.

**Open.** The opens are only in memory. If every stitcher that heard one restarts before etcd is back, and the collector is gone by then, it is as one that was cut off alone. So is one that could never learn the cluster's time.

**Cost.** A collector that runs only during an outage of etcd, and never returns, holds up final results like any dead host. That includes one that ends cleanly in the outage, such as `collect -- true`: no stitcher hears of its end, so final results wait until it is restarted on its spool, retired or given up. In two runs they were 51 to 55 s behind and falling further, against 1 s before the fix, which then left 2,280 events `late` in one of them. Each stitcher keeps up to 16 MiB of opens.

**Tests.** `Losses.OneThatCalledWhileTheMetaStoreWasAwayIsAwaitedThoughItIsThenCutOff`, `Losses.OneThatIsDestroyedBeforeTheMetaStoreIsBackIsCounted` and `Losses.AnOpenThatAStitcherHasKeptRevivesNoStream`. `Losses.NorIsItForgottenIfAllStitchersRestartMeanwhile` and `Losses.ACollectorThatEndedCleanlyInAnOutageHoldsUpNoSeal` are expected to fail.
