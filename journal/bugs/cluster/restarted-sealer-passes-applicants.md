# A collector that started while etcd was away lost its events as `late`, if the sealing stitcher restarted

Found by the outside check of records, in 3 of 7 tries.

**Cause.** Who is asking for a tenure is known only in memory. A restarted stitcher sealed the whole backlog before the collector's next try, half a second later.

**Fix.** A stitcher that finds the seal made by another run, and over 6 s behind the clock, waits 2 s before its first. That also covers collectors that start while all stitchers are down.

**Cost.** Final results resume 2 s later after such an outage. [Shorter outages](../shipping/start-in-a-short-outage.md) were mended later.

**Test.** `Opens.ThatWaitForTheMetaStoreComeBeforeTheSealOfAStitcherThatHasRestarted`.
