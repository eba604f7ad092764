"""PostgreSQL is shut down behind PgBouncer. The verdict must name it or its address.
CONTROL=1: the web server calls it directly.
"""

import os
import sys
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.plans import load
from tests.live.support.pooler import POOLER_APP, pooled
from tests.live.support.script import CONTROL, listening, need, until, verdict


cluster = Cluster(1, etcds=0)
pooled(cluster, "default_pool_size = 4\n")
cluster.collect(
    "web-1", sys.executable, POOLER_APP, 5432 if CONTROL else 6432, flags=["--tier=web"]
)
until(lambda: listening(8001), 60, "web")
load(8001, "/orders", {}, 20, 8)
time.sleep(25)
os.kill(int(Path("pg/postmaster.pid").read_text().split()[0]), 2)
time.sleep(25)
why = cluster.json(0, "why")
need(why["failures"], "failures")
verdict(any(name in why["verdict"] for name in ("pg-1", ":5432", " postgres ")), why["verdict"])
