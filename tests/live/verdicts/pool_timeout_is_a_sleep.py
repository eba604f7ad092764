"""Two slow queries fill PgBouncer's pool, and others wait until query_wait_timeout ends them.
The cause must be the pool or its holders. CONTROL=1: no timeout.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import await_final, beside, rows
from tests.live.support.pooler import Sql, pooled
from tests.live.support.script import CONTROL, log, need, verdict


cluster = Cluster(1, etcds=0)
pooled(cluster, "default_pool_size = 2\n" + ("" if CONTROL else "query_wait_timeout = 0.5\n"))
done = []


def work():
    while True:
        link = Sql(done)
        while not link.ask("select pg_sleep(0.002)"):
            time.sleep(0.1)
        link.close()


for _ in range(12):
    beside(work)
time.sleep(25)
for hog in [beside(Sql([]).ask, "select pg_sleep(20) as hog") for _ in range(2)]:
    hog.join()
time.sleep(2)
await_final(cluster)
why = cluster.json(0, "why")
log(why["verdict"])
need(why["causes"], "a cause")
slept = sum(c["share"] for c in why["causes"] if (c["tier"], c["kind"]) == ("pgbouncer", "sleep"))
failed = rows(cluster.cli("requests", "--failed", "--json"))
if failed:
    print(cluster.cli("show", failed[len(failed) // 2]["id"]).stdout)
verdict(slept < 0.1, f"{slept:.0%} of the rise is PgBouncer's sleep: {why['causes'][0]['text']}")
