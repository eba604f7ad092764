# Certificates' files had to be just as `stitch certs` wrote them

**Found by** the outside check of the operator's tools.

**How it showed.** `certs --replaces` wrote unusable sets if a `ca.pem` lacked its last line end. A hosts' authority that was laid out as the manual says failed with "no start line", and one with an Ed25519 key failed in any case.

**Cause.** Files were joined with nothing between them. The authority's certificate was sought only in `hosts.pem`, and every signature asked for SHA-256.

**Fix.** `ReadPem` ends every file with a line end. The certificate that fits the key is sought in `hosts.pem` and `ca.pem`, and the key chooses its digest.

**Tests.** `Certificates.EachStepOfAReplacementWorksWithFilesAsPeopleKeepThem` and `Certificates.TheHostsAuthorityMayHaveAnyKindOfKeyAndItsFileOnlyThat`.
