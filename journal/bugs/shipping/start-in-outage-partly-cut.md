# A collector that started while etcd was away, and reached one stitcher, lost that time as `late`

Found by an outside check of the cluster, in 4 of 7 tries. No window named the host.

**Cause.** The seal waits for a stream with no tenure only while its collector keeps asking. That made one call at a time, and each to a silent address took 2 s. With etcd away even the stitcher
that it reached often gave no answer in time, so the collector went round all addresses. That outlasted the 2 s for which a restarted stitcher listens.

**Wrong guess.** That it takes a restart. With six silent addresses, a round also outlasted the 5 s for which a running stitcher remembers an open.

**Fix.** The collector asks the next stitcher after 500 ms, and lets the earlier call run on. A stitcher that takes over the seal listens for one such round of all members, up to 5 s.

**Cost.** While opens take over 500 ms, a collector makes two a second, as it did when they were turned away at once. After an outage, a new sealer of a cluster of over three waits up to 3 s longer.
A collector with over eight silent addresses can still be missed, and so can one of an earlier release.

**Tests.** `Opens.OfACollectorThatReachesOneStitcherComeBeforeThatSealToo` and `clusters/start_in_outage_partly_cut`.
