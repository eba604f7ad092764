# A provisional list was short without a word

**Found by** the outside check of the connectors.

**How it showed.** With a host cut off and a small `--disk`, `requests` listed few of the requests that `windows` counted, and exited with 0.

**Cause.** Provisional graphs give way when they pass their share of the disk, and their heads stay. A shortfall was only ever put down to expiry.

**Fix.** A provisional window that lacks half of its requests is noted on a first page, and fails the list on a later one. Windows with no index are searched, and `why --host` leaves such windows out, and says so.

**Cost.** None. The requests appear once they are final.

**Tests.** `Requests.SaySoIfProvisionalOnesAreCountedButNotKept`.
