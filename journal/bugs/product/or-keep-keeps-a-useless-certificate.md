# `enrol --or-keep` kept a certificate that could not work

**Found by** the outside check of the chart, the units and the spool's disk.

**How it showed.** After the chart was installed with a new set, or a node came back under another name, the pod's `enrol` succeeded and its collector was refused for good.

**Cause.** Any folder with a `ca.pem` was kept, whatever the error.

**Fix.** It is kept only if it is of this host, and trusts the set of the given `enrol`. Otherwise the command enrols as for the first time, under the new name too, and fails if it cannot.

**Not covered.** After a restore or a rebuild with the same set, a pod that starts before the stitchers keeps its old certificate, and must be restarted.

**Test.** `test_only_a_certificate_of_this_host_and_set_is_kept`.
