# `revoke` said "revoked", and banned nothing

**Found by** the outside check of the operator's tools.

**How it showed.** Within a day of a restore, a stopped host was revoked by its id. The command exited with 0, and the host then sent.

**Causes.** After a restore any unknown word was answered with success, since certificates from before are refused anyway. But their hosts can enrol again. A name that its host had given up was answered likewise. And only tenures tied a host's id to its enrolment, so a stream that closed cleanly took that link with it.

**Fix.** A `revoke` that bans nothing fails, and says what to give. A stream's high mark now has its enrolment. A rebuild restores those marks. If one has been forgotten, or is from 0.6.0, the command fails and asks for the enrolled name. Guessing from the mark's name was rejected, since it could ban a namesake's key.

**Tests.** `TurnedAway.AStoppedHostIsRevokedByItsId`, `TurnedAway.ARevocationThatBansNothingFails`.
