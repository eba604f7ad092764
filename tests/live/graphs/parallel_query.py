"""PostgreSQL's waits for its parallel workers are called a `lock`, though no lock is contended.

CONTROL=1 runs the same query with no workers.
"""

import collections
import time

import psycopg2

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, verdict


def test(rig):
    if LIVE:
        rig.host("postgres", rig.postgres(), 5432)
        database = psycopg2.connect(host="127.0.0.1", user="postgres", sslmode="disable")
        database.autocommit = True
        cursor = database.cursor()
        cursor.execute("create table rows as select generate_series(1, 1000000) a; analyze")
        cursor.execute("set parallel_leader_participation = off")
        cursor.execute(f"set max_parallel_workers_per_gather = {0 if CONTROL else 2}")
        for _ in range(5):
            cursor.execute("select count(*) from rows where md5(a::text) = 'x'")
            time.sleep(0.2)
    queries = rig.requests()[-5:]
    kinds = collections.Counter()
    for request in queries:
        for row in request["blame"]:
            kinds[row["kind"]] += 100 * row["ns"] / sum(r["latency_ns"] for r in queries)
    print({key: value for key, value in queries[-1]["blame"][0].items() if value is not None})
    return (
        kinds["lock"] > 5,
        (
            f"one connection alone: {kinds['lock']:.0f}% of its queries' time is lock,"
            f" {kinds['cpu']:.0f}% cpu"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
