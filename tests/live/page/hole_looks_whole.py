"""A range in which a collector was dead says "No events lost", and has no doubt."""

import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import open_page
from tests.live.support.readers import Load, span_of
from tests.live.support.script import ROOT, STITCH, err, kill, listening, spawn, until, verdict

cluster = Cluster(1, etcds=0)
server = spawn([sys.executable, ROOT / "tests/live/support/app.py", 8001], "app")
until(lambda: listening(8001), 30, "the server")
collect = [STITCH, "collect", f"--cluster={cluster.addrs}", "--host=web-1", "--spool=spool"]
collect += ["--ring-size=256K", f"--pid={server.pid}"]
first = spawn(collect, "first")
until(lambda: "tracing as" in err(first), 30, "the collector")
began = time.time()
Load([8001], ["/pay"], 40, 100)
time.sleep(5)
kill(first)
time.sleep(8)
second = spawn(collect, "second")
until(lambda: "tracing as" in err(second), 30, "its successor")
time.sleep(5)
page = open_page(f"range={span_of(began, time.time() - 2)}")
until(lambda: "Final" in page.texts(".verdict .chip"), 150, "a final verdict")
marks = page.texts(".verdict .chip, .verdict .doubt")
verdict("No events lost" not in marks or page.texts(".doubt"), f"over a hole of 8 s: {marks}")
