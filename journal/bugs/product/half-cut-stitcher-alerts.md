# A stitcher that lost only its peers, or only etcd, raised alerts about the whole cluster

Found by the outside check of the alerts. Without its peers it was ready, showed three of three stitchers down, and fired `StitchHostLags` for every host. Without etcd it fired a critical alert while windows became final.

**Cause.** It counted as cut off only without both, and the rule for etcd took the worst stitcher.

**Fix.** One that is outnumbered, and marked down in etcd, is not ready either. Calling it cut off was tried first, and failed a test: through etcd it still knows what is final, and may answer. `StitchEtcdFails` needs all stitchers, and `StitchMissesEtcd` names a single one.

**Cost.** None.

**Test.** `CutOff.FromItsPeersAloneAStitcherIsNotReadyEither`, `tests/alerts_test.yml`.
