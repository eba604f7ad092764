"""PgBouncer is paused for 8 s and resumed, as in a switchover. PostgreSQL is idle throughout.
It must not get the blame. CONTROL=1: PgBouncer is stopped by a signal for as long.
"""

import os
import signal
import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import await_final, load, rows
from tests.live.support.pooler import POOLER_APP, pooled
from tests.live.support.script import CONTROL, listening, log, need, run, until, verdict


cluster = Cluster(1, etcds=0)
pooled(cluster, "default_pool_size = 4\nadmin_users = lab\n")
cluster.collect("web-1", sys.executable, POOLER_APP, 6432, flags=["--tier=web"])
until(lambda: listening(8001), 60, "web")
load(8001, "/orders", {}, 30, 16)
time.sleep(25)
if CONTROL:
    pid = int(run("pgrep", "-x", "pgbouncer").stdout)  # In this script's own PID namespace.
    os.kill(pid, signal.SIGSTOP), time.sleep(8), os.kill(pid, signal.SIGCONT)
else:
    done = run(
        "psql",
        "-h",
        "127.0.0.1",
        "-p",
        6432,
        "-U",
        "lab",
        "pgbouncer",
        "-c",
        "PAUSE",
        "-c",
        "\\! sleep 8",
        "-c",
        "RESUME",
    )
    need(done.returncode == 0, done.stderr)
time.sleep(4)
await_final(cluster)
why = cluster.json(0, "why")
log(why["verdict"])
need(why["causes"] and why["rise_ns"] > 4e9, "the rise")
slowest = rows(cluster.cli("requests", "--json", "--slowest=1"))[0]
print(cluster.cli("show", slowest["id"]).stdout[:1500])
hops = [
    hop
    for request in rows(cluster.cli("requests", "--json"))
    for hop in request["hops"]
    if hop["tier"] == "postgres"
]
longest = max(hop["end_mono_ns"] - hop["start_mono_ns"] for hop in hops)
blamed = sum(cause["share"] for cause in why["causes"] if cause["tier"] == "postgres")
verdict(blamed < 0.1, f"postgres gets {blamed:.0%}; its slowest query took {longest / 1e6:.0f} ms")
