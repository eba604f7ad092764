"""A reply that is under way when its collector stops is listed as `complete`, with the part that
was seen.

CONTROL=1: the collector stops after the downloads have ended.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, draw, get, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, listening, until, verdict, write

APP = """
const sleep = ms => new Promise(done => setTimeout(done, ms));
require('http').createServer(async (q, r) => {
  for (let i = 0; i < 200; i++) { r.write(Buffer.alloc(8192)); await sleep(20); }
  r.end('ok');
}).listen(8001, '127.0.0.1');
"""
TIMES = 5


def test(rig):
    if LIVE:
        server = subprocess.Popen(["node", write("files.js", APP)])
        until(lambda: listening(8001), 30, "the server")
        rig.host("files", server.pid)
        clients = ThreadPoolExecutor(TIMES)
        downloads = [clients.submit(get, 8001, "/down") for _ in range(TIMES)]
        time.sleep(5 if CONTROL else 0.5)
    found = rig.requests()
    if LIVE:
        keep(min(download.result()[1] for download in downloads))
    took = kept()
    short = [r for r in found if not r["doubts"] and ms(r) < took - 500]
    print(*map(draw, found[-1:]))
    return (
        bool(short),
        (
            f"{TIMES} requests took at least {took:.0f} ms; stitch says"
            f" {median(map(ms, found)):.0f} ms, and {len(short)} are both too short and complete"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
