# A frozen collector held up a deploy, and then let its breakpoints into the new program

**Found by** the review of the manual's promises, and then shown in the guests with the unit's rights.

**How it showed.** With the unit's cgroup frozen, a rewrite in place waited out the kernel's 45 s. The new release then had 7 breakpoints in OpenSSL on Linux 6.1, and 10 in a Go program on 6.12.

**Cause.** Only the collector could remove its probes, and the lease's signal does not thaw it.

**Fix.** [A keeper](../../collector/safe-probes.md) holds the links and the lease, and the lease's signal kills it.

**Cost.** One sleeping process for each leased file. While a limit on tasks allows none, that file has no probes. A file's probes are removed one after another.

**What is left.** The freezer of cgroup v1 delays even `SIGKILL`. A collector that freezes while it plans a file's probes still holds that lease. A writer that cannot wait gets `EAGAIN` once.

**Tests.** `test_a_stopped_collectors_probes_stay_out_of_files_that_are_rewritten`, on both kernels.
