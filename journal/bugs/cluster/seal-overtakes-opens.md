# A collector that started while etcd was away lost that time

Found by an outside check of the cluster's records. It had asked several times a second, and all 12 s were `late`.

**Cause.** When etcd returned, the first write was the seal of all that had waited. The open came just after.

**Fix.** The member that seals hears of every open that is retried, and does not pass its start for 5 s after the last try. A fixed pause after each outage would have been a guess, and would have slowed every restart.

**Cost.** After an outage of etcd the seal may wait 5 s longer.

**Test.** `Opens.ThatWaitForTheMetaStoreComeBeforeTheSealOfThatTime`.
