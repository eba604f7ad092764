"""One framed request becomes several whenever its server writes, and then reads more of it.

CONTROL=1: no `Expect` header, a server that reads the whole upload first, and an INSERT for the
COPY.
"""

import io
import subprocess
import time

import psycopg2

from tests.live.support.graphs import Rig, draw, get, median, ms
from tests.live.support.script import CONTROL, LIVE, verdict, write

GO = """package main
import ("io"; "net/http"; "time")
func main() {
  http.ListenAndServe("127.0.0.1:8001",
      http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
    io.Copy(io.Discard, r.Body)
    time.Sleep(100 * time.Millisecond)
    w.WriteHeader(500)
  }))
}
"""
NODE = """require('http').createServer((q, r) => {
  if (process.env.CONTROL) q.resume().on('end', () => r.end('ok')); else q.pipe(r);
}).listen(8002, '127.0.0.1')"""
TIMES = 10


def parts():
    for _ in range(10):
        yield b"x" * 2000
        time.sleep(0.02)


def test(rig):
    if LIVE:
        rig.host("postgres", rig.postgres(), 5432)
        rig.host("go", [rig.go("upload", GO)], 8001)
        rig.host("node", ["node", write("echo.js", NODE)], 8002)
        write("file", "x" * 2_000_000)  # From 1 MiB, curl sends `Expect: 100-continue` by itself.
        database = psycopg2.connect(host="127.0.0.1", user="postgres", sslmode="disable")
        database.autocommit = True
        cursor = database.cursor()
        cursor.execute("create table lines (number int)")
        for _ in range(TIMES):
            subprocess.run(
                [
                    "curl",
                    "-s",
                    *(["-H", "Expect:"] if CONTROL else []),
                    "--data-binary",
                    "@file",
                    "http://127.0.0.1:8001/upload",
                ],
                check=True,
            )
            get(8002, "/echo", "POST", body=parts())
            if CONTROL:
                cursor.execute("insert into lines select generate_series(1, 100000)")
            else:
                cursor.copy_from(io.StringIO("1\n" * 100_000), "lines")
    found = rig.requests()
    made = {"go": TIMES, "node": TIMES, "postgres": TIMES + 1}
    listed = {tier: [r for r in found if r["hops"][0]["tier"] == tier] for tier in made}
    for tier in made:
        print(*(draw(r)[:120] for r in listed[tier][-2:]), sep="\n")
    uploads = [r for r in found if r.get("endpoint") == "POST /upload"]
    print(
        "POST /upload took over 100 ms and got a 500: stitch says"
        f" {median(map(ms, uploads)):.1f} ms, and {sum(bool(r.get('failed')) for r in uploads)} of"
        f" {len(uploads)} failed"
    )
    return any(len(listed[tier]) != made[tier] for tier in made), "; ".join(
        f"{tier}: {made[tier]} made, {len(listed[tier])} listed" for tier in made
    )


broken, figure = test(Rig())
verdict(not broken, figure)
