# The shared certificate could send as an enrolled host

**Found by** our own reading (K92, and a part of K94). It was a documented limit.

**How it showed.** Any holder of `collector` could open streams under an enrolled or revoked name, and append to that host's own. And an enrolled host could reopen another's stream once that had been gone for a day.

**Cause.** The gate looked only at callers with a host's own certificate, and only at the tenures that the state still lists.

**Fix.** An open, account or receipt under the shared certificate has its names looked up in the meta store. A tenure notes whether its host's own certificate opened it, so appends need no lookup. A stream's high mark keeps a hash of its host.
A stream that the shared certificate opened before the enrolment goes on, so a running collector loses nothing.

**Cost.** One more read of etcd for such an open. `replay` of an enrolled host's recording needs a stitcher's certificate.

**Tests.** `Gate.KeepsTheSharedCertificateFromAnEnrolledHostsNameAndStreams`, `Roster.NoHostReopensAnothersStreamThatHasLeftIt` and `test_neither_the_shared_certificate_nor_one_from_before_a_restore_sends_as_a_host`.
