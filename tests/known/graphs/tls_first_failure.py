"""A new PostgreSQL backend has no probes yet, so a query that fails inside TLS is not `failed`.

CONTROL=1: sslmode=disable.
"""

from tests.live.graphs.tls_login import TIMES, connect_and_fail
from tests.live.support.graphs import Rig
from tests.live.support.script import verdict

failed = sum(bool(request.get("failed")) for request in connect_and_fail(Rig()))
verdict(failed == TIMES, f"{failed} of {TIMES} failing queries are failed")
