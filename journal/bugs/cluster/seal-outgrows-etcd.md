# The seal outgrew one request to etcd, and nothing was stored again

Found by the outside check of the core. After 5,000 hosts had stopped cleanly and 1,000 more had died, etcd said "request is too large". Neither a restart nor `retire` helped, since only a seal can shorten the seal.

**Cause.** Supplements, awaited hosts and stopped hosts shared one page with no bound, and a seal wrote all its new pages in one transaction.

**Fix.** The bound is now kept in one place, whatever the payload holds. `SetPayload` cuts any part into pages of at most 512 KiB. `Control::MoveSeal` writes new pages ahead, 512 KiB or 48 keys at a time, under the same conditions as the seal. Only a seal with a new number deletes pages, or the rewrites that follow each change of the state would have deleted the pages that were written ahead. So that etcd's reply has a bound too, the oldest graphs expire beyond 100,000 supplements.

**Cost.** A seal with more new pages than that takes one more round to etcd for each part.

**Test.** `ControlTest.ASealOfAnySizeIsStoredInWritesThatEtcdTakes`, `Catalog.TooManySupplementsExpireTheOldestGraphs`. On real processes, `seal_outgrows_etcd.py` now has stored results 1 s old, where they stood for 117 s.
