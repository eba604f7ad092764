# `sudo stitch collect` could not read a user's certificates or spool

**Found by** the outside check of the collector: it said that `ca.pem` was no PEM.

**Cause.** Root without capabilities is an ordinary user to others' files, and the collector gives them up before it reads any.

**Fix.** A clerk reads the five files of `--certs` that the collector may not open, also when they change. The spool is opened beforehand, and reached through that descriptor if a folder above it is closed. Root takes over a spool's folder that holds none of its owner's files.

To keep `CAP_DAC_OVERRIDE` would have been one line, but the parser would have had a capability. To become the certificates' owner fails for a spool of root's, and to read them only once would have ended their renewal.

**Test.** `test_root_collects_with_a_users_certificates_and_spool`.
