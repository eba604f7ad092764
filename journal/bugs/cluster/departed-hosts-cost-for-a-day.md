# Hosts that had left kept the stitchers busy for a day

Found by the outside check of limits. After 5,000 hosts had come and stopped cleanly, the remaining 30 took 0.67 cores, against 0.27 before. Supplements did the same for `--keep-graphs`.

**Cause.** The catalog listed each such host as a message of its own. Every job on a disk, every publication and every survey copied or parsed the whole catalog, with two allocations for each entry. Each job also built its index of supplements six times.

**Fix.** The catalog holds those lists only as compressed pages (`store/host_lists.h`), so a copy is a `memcpy` of some kilobytes. A process unpacks them once for each change, with the index. The coordinator edits them only when the roster, the seal or an offer has changed. What previews lack is bytes too.

**Rejected.** A catalog class with shared parts would have touched every reader for the same gain. Keeping both a packed and an open form of one message would have let a reader see empty lists with no error.

**Result.** `stopped_hosts_cost_for_a_day.py`: 0.28 cores against 0.19 before, in one run on a busy machine.

**Left.** Every stitcher still reads all pages from etcd with each seal, about 10 bytes for a stopped host and 35 for a supplement by estimate. The coordinator copies the lists once for each seal.

**Test.** `Catalog.AChangeAmongThousandsOfHostsWritesOnlyItsOwnPages`, `Catalog.TheHostsOfFormatFiveAreRead`.
