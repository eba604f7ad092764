"""A PostgreSQL lock wait that ends in lock_timeout is blamed on `external`, though there is no such
peer.

CONTROL=1: the holder commits after the same 300 ms, before the time-out.
"""

import collections
import os
import socket
import threading
import time

import psycopg2

from tests.live.support.graphs import Rig, draw, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

TIMES = 10


def test(rig):
    if LIVE:
        rig.host("postgres", rig.postgres(), 5432)
        cursors = []
        for _ in range(2):
            database = psycopg2.connect(host="127.0.0.1", user="postgres", sslmode="disable")
            database.autocommit = True
            cursors.append(database.cursor())
        holder, waiter = cursors
        holder.execute("create table accounts (balance int); insert into accounts values (0)")
        waiter.execute("set lock_timeout = " + ("900" if CONTROL else "300"))
        port = socket.socket(fileno=os.dup(waiter.connection.fileno())).getsockname()[1]
        for _ in range(TIMES):
            holder.execute("begin; update accounts set balance = 1")
            rest = threading.Thread(
                target=holder.execute, args=[f"select pg_sleep({0.3 if CONTROL else 0.4}); commit"]
            )
            rest.start()
            try:
                waiter.execute("update accounts set balance = 2")
            except psycopg2.errors.LockNotAvailable:
                pass
            rest.join()
            time.sleep(0.2)
        keep(port)
    port = kept()
    waits = [
        r for r in rig.requests() if r["hops"][0]["client"].endswith(f":{port}") and ms(r) > 200
    ]
    assert len(waits) == TIMES
    kinds = collections.Counter()
    for request in waits:
        for row in request["blame"]:
            kinds[row["kind"]] += 100 * row["ns"] / sum(r["latency_ns"] for r in waits)
    print(draw(waits[-1]))
    print({key: value for key, value in waits[-1]["blame"][0].items() if value is not None})
    return (
        kinds["external"] > 2,
        (
            f"of {TIMES} lock waits' time, {kinds['external']:.1f}% is external and"
            f" {kinds['lock']:.1f}% lock"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
