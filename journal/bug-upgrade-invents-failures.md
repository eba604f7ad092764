# Upgrading a collector from 0.1.0 invented a rise in failures

**Found by** an outside check of operations.

**How it showed.** A server had always failed a tenth of its requests. After its collector's upgrade `why` said "10% of requests fail, against none before", and the alert fired.

**Cause.** A collector that reads no frames sees no status, and a head counts "not seen" as "did not fail". Taking `--kernel-only` away does the same.

**Fix.** An endpoint comes with a status. So where the part of a tier's requests that have an endpoint has grown, failures are compared among those. With none to compare, only a quarter or more is told, as an outage.

**Set aside.** A count of requests with a known status would be exact for HTTP, but inside unread TLS only failures have one.

**Cost.** Failures of under a quarter that begin with the first frames are not a rise. Protocols with no endpoints are as they were.

**Tests.** `Why.TakesFailuresThatWereNotSeenBeforeForNoRise`, and `verdicts/upgrade_invents_failures`.
