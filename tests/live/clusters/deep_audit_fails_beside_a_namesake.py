"""A machine loses power, and another takes its name. The old host has not been retired yet.

CONTROL=1 gives the new machine another name.
"""

import os
import signal
import time

from tests.live.support.operated import (
    CONTROL,
    Cluster,
    Host,
    log,
    need,
    said,
    span,
    until,
    verdict,
)

cluster = Cluster(flags=["--wait-for-hosts=6s"])
old = Host(cluster, "web", 8001).on_own_machine().collect().load()
time.sleep(4)
old.cut()
os.kill(old.collector.pid, signal.SIGSTOP)
new = Host(cluster, "web-2" if CONTROL else "web", 8002).on_own_machine().collect().load()
time.sleep(4)
begin = time.time()
time.sleep(5)
end = time.time()
mark = (end + 8) * 1e9
until(60, "stored results", lambda: cluster.status()["stored_before_ns"] > mark)
done = cluster.cli("deep-audit", f"--range={span(begin, end)}")
log(said(done))
dead = next(one["id"] for one in cluster.status()["hosts"] if one["silent_ns"])
need(cluster.cli("retire", dead).returncode == 0, "cannot retire")
need(cluster.is_final_within(30), "nothing becomes final")
later = cluster.cli("deep-audit", f"--range={span(begin, end)}")
log("after retire:", said(later))
exits = f"exit {done.returncode}, and {later.returncode} after retire"
verdict("FAILED" not in done.stdout + later.stdout, "no FAILED", exits)
