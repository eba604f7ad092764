"""PostgreSQL's wait for a client's COPY data is a `lock`, if statement_timeout ends it.

CONTROL=1: no time-out is set.
"""

import subprocess
import time

from tests.live.support.graphs import Rig, draw, ms
from tests.live.support.script import CONTROL, LIVE, need, verdict

PSQL = f"psql -h 127.0.0.1 -U postgres -c 'set statement_timeout={0 if CONTROL else 500}'"

rig = Rig()
if LIVE:
    rig.host("postgres", rig.postgres(), 5432)
    time.sleep(1)
    subprocess.run(f"{PSQL} -c 'create table t (id int)'", shell=True, check=True)
    for _ in range(3):
        subprocess.run(f"(seq 9000; sleep 1) | {PSQL} -c 'copy t from stdin'", shell=True)
found = [request for request in rig.requests() if ms(request) > 400]
need(len(found) >= 3, "not every copy was traced")
print(*map(draw, found), sep="\n")
lock = sum(row["ns"] for r in found for row in r["blame"] if row["kind"] == "lock") / 1e6
verdict(lock < 200, f"{lock:.0f} ms are `lock`, with one session and no lock contended")
