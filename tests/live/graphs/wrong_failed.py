"""`failed` is missing for errors that lie past the first 2 KiB, and set for errors that blame the
statement.

CONTROL=1: small rows, a small cookie, and statements' errors of the classes that stitch lists.
"""

import http.client
import os
import socket
import time

import psycopg2

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

TIMES = 10


def test(rig):
    def connect():
        database = psycopg2.connect(host="127.0.0.1", user="postgres", sslmode="disable")
        database.autocommit = True
        time.sleep(0.1)
        return database.cursor(), socket.socket(fileno=os.dup(database.fileno())).getsockname()[1]

    def fails(cursor, text):
        try:
            cursor.execute(text)
        except psycopg2.Error as error:
            return error.pgcode
        raise AssertionError(text)

    if LIVE:
        rig.host("postgres", rig.postgres(), 5432)
        rig.host(
            "nginx",
            rig.nginx(
                "nginx",
                (
                    "server { listen 127.0.0.1:8001; location / { return 200; } "
                    "location /pay { return 500; } }"
                ),
            ),
            8001,
        )

        (slow, slow_port), (own, own_port), (admin, _) = connect(), connect(), connect()
        admin.execute(
            "create table t (a int); create view v as select * from t where a > 0 with check option"
        )
        slow.execute("set statement_timeout = 50")
        mistakes = (
            ["select 1 / 0", "select nothing", "select 'a'::int"]
            if CONTROL
            else [
                "select (select generate_series(1, 2))",
                "insert into v values (-1)",
                "drop table t",
            ]
        )
        codes = set()
        for _ in range(TIMES):
            rows = (
                f"select repeat('x', {1 if CONTROL else 100}), pg_sleep(0.001)"
                " from generate_series(1,"
                " 1000)"
            )
            assert fails(slow, rows) == "57014"
            codes |= {fails(own, text) for text in mistakes}
            link = http.client.HTTPConnection("127.0.0.1", 8001)
            get(8001, "/", link=link)
            time.sleep(0.1)
            assert (
                get(
                    8001,
                    "/pay",
                    link=link,
                    headers={"Cookie": "a=" + "x" * (30 if CONTROL else 3000)},
                )[0]
                == 500
            )
            link.close()
        keep([codes, own_port, slow_port])
    codes, own_port, slow_port = kept()
    found = rig.requests()

    def failed(test):
        return sum(bool(r.get("failed")) for r in found if test(r["hops"][0]))

    timeouts = failed(lambda hop: hop["client"].endswith(f":{slow_port}"))
    blamed = failed(lambda hop: hop["client"].endswith(f":{own_port}"))
    errors = failed(lambda hop: hop["tier"] == "nginx")
    return (
        timeouts < TIMES or errors < TIMES or blamed > 0,
        (
            f"failed: {timeouts} of {TIMES} statement time-outs, {errors} of {TIMES} HTTP 500s, "
            f"and {blamed} of {3 * TIMES} statements' own errors ({', '.join(sorted(codes))})"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
