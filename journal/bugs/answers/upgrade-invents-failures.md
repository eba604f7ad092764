# Upgrading a collector from 0.1.0 invents a rise in failures

**Found by** an outside check of operations. **Open.**

**How it shows.** A server has always failed a tenth of its requests. After its collector's upgrade `why` says "10% of requests fail, against none before", and the alert fires.

**Cause.** A collector that reads no frames sees no status, and a head counts "not seen" as "did not fail". Taking `--kernel-only` away does the same.

**Tried, and undone.** An endpoint comes with a status, so where endpoints had only begun to show, failures of under a quarter were no rise. A check of that fix then saw a bad deploy called calm: 15% of gRPC calls failed, on new connections. The old ones were older than the collector, and so had no endpoints either. A missed incident in daily use is worse than a false one at an upgrade.

**Set aside.** A count of requests with a known status has the same blind spot, and inside unread TLS only failures have a status.

**Tests.** `verdicts/upgrade_invents_failures`, expected to fail. `Why.TellsOfFailuresThatBeginWithTheFirstEndpoints` keeps the other case.
