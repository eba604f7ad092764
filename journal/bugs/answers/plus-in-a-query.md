# The API read a `+` for a space as a plus

**Found by** the outside check of the readers.

**How it showed.** Python's `urlencode` writes `endpoint=GET+%2Fpay`, which gave status 200 and 0 of 199 requests. `2027-01-07+03%3A35` was midnight in the zone +03:35.

**Cause.** We kept the plus on purpose, for zone offsets typed into `curl`.

**Fix.** It is a space, unless it stands between a time of day and digits. We first let the parser of times take a space for a sign, but then `2027-01-07 08` on the command line was a zone and no longer an error.

**Cost.** A bare plus in a name, or after a date with no time, must now be written `%2B`.

**Test.** `HttpServerTest.APlusIsASpaceUnlessItSignsAZone`.
