"""A reply that pauses is cut off at the pause: the request is complete, and a thousand times too
fast.

CONTROL=1: the same servers wait just as long, but before their first byte.
"""

import subprocess
import time

import psycopg2

from tests.live.support.graphs import Rig, draw, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict, write

APP = """
const http = require('http'), early = !process.env.CONTROL;
const sleep = ms => new Promise(done => setTimeout(done, ms));
const call = () => new Promise(
  done => http.get('http://127.0.0.1:8002/row', x => x.resume().on('end', done)));
http.createServer(async (q, r) => {
  if (q.url == '/page') {
    if (early) r.write('<html>');
    await sleep(1000);
    await call();
  } else if (q.url == '/events') {
    r.writeHead(200, {'content-type': 'text/event-stream'});
    if (early) r.flushHeaders();
    await sleep(1000);
  } else {
    if (early) r.writeEarlyHints({link: '</a.css>; rel=preload; as=style'});
    await sleep(1000);
    r.statusCode = 500;
  }
  r.end('data: end\\n\\n');
}).listen(8001, '127.0.0.1');
"""
STORE = (
    "require('http').createServer((q, r) => setTimeout(() => r.end('x'), 50)).listen(8002,"
    " '127.0.0.1')"
)
TIMES = 3


def curl(url):
    return 1000 * float(
        subprocess.check_output(["curl", "-so", "/dev/null", "-w", "%{time_total}", url])
    )


def test(rig):
    def query(text):
        began = time.monotonic()
        cursor.execute(text)
        return 1000 * (time.monotonic() - began)

    if LIVE:
        rig.host("postgres", rig.postgres(), 5432)
        rig.host("store", ["node", write("store.js", STORE)], 8002)
        rig.host("node", ["node", write("app.js", APP)], 8001)
        write("file", "x" * 300_000)
        limit = "" if CONTROL else "limit_rate 100k;"
        rig.host(
            "nginx",
            rig.nginx("nginx", f"server {{ listen 127.0.0.1:8000; root .; {limit} }}"),
            8000,
        )
        database = psycopg2.connect(host="127.0.0.1", user="postgres", sslmode="disable")
        database.autocommit = True
        cursor = database.cursor()

        notice = "" if CONTROL else "drop table if exists nothing; "
        slow_row = 1 if CONTROL else 200
        cases = {
            "Node.js, the page's head first": lambda: curl("http://127.0.0.1:8001/page"),
            "Node.js, first event after 1 s": lambda: curl("http://127.0.0.1:8001/events"),
            "Node.js, 103 and then 500": lambda: curl("http://127.0.0.1:8001/hints"),
            "nginx, limit_rate": lambda: curl("http://127.0.0.1:8000/file"),
            "PostgreSQL, a NOTICE first": lambda: query(notice + "select pg_sleep(1)"),
            "PostgreSQL, a wait among the rows": lambda: query(
                f"select repeat('x', 100), pg_sleep((i = {slow_row})::int) from generate_series(1,"
                " 300) i"
            ),
        }
        made = []
        for name, case in cases.items():
            for _ in range(TIMES):
                made.append((name, case()))
                time.sleep(0.2)
        keep(made)
    made = kept()
    found = rig.requests()
    strays = [r for r in found if r["hops"][0]["tier"] == "store"]
    found = [r for r in found if r not in strays]
    assert len(found) == len(made), [draw(r) for r in found]
    short = 0
    for (name, took), request in zip(made, found):
        short += ms(request) < took - 100
        print(f"{name:34} client {took:7.1f} ms, stitch {draw(request)[:110]}")
    return (
        short + len(strays) > 0,
        (
            f"{short} of {len(made)} requests are over 100 ms too short; "
            f"{len(strays)} of {TIMES} later calls are requests of their own"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
