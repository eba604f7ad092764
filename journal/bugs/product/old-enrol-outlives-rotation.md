# A leaked `enrol` outlived the replacing of its set

**Found by** the outside check of the operator's tools.

**How it showed.** A machine with only the old `enrol` enrolled during the second step, and still sent after the third.

**Cause.** In that step stitchers trust both authorities and sign with the new one, whichever vouched for the caller.

**Fix.** A stitcher refuses to enrol a caller whose root is listed in its `ca.pem` before its own. That is the order in which `certs --replaces` has always written them.
Asking for the same root would break the first step from a set of 0.3.0, whose only `enrol` is the new one. Dates would not do, since two sets can be made in one second.

**Cost.** None, if the manual is followed.

**Tests.** `test_a_host_goes_from_the_shared_certificate_to_its_own_and_on_to_a_new_set` and `Certificates.EachStepOfAReplacementWorksWithFilesAsPeopleKeepThem`.
