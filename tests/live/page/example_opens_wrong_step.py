"""The example of a cause that slows requests through a queue opens at a step of microseconds.

One thread serves all. In the incident it computes for `/heavy`, and the others queue behind it.
"""

import re
import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import open_page
from tests.live.support.readers import Load
from tests.live.support.script import listening, until, verdict, write

APP = """
require('http').createServer((q, r) => {
  const heavy = q.url == '/heavy' && require('fs').existsSync('incident');
  for (const end = Date.now() + (heavy ? 50 : 0); Date.now() < end;);
  r.end('ok');
}).listen(8001, '127.0.0.1');
"""

cluster = Cluster(1, etcds=0)
cluster.collect("web-1", "node", write("app.js", APP), flags=["--name-routes"])
until(lambda: listening(8001), 30, "the server")
Load([8001], ["/heavy"], 4, 20)
load = Load([8001], ["/read"], 200, 20, threads=16)
time.sleep(12)
write("incident", "")
load.wait()
time.sleep(2)
page = open_page("endpoint=GET%20/read")
page.see(".verdict .chip", "Final")
page.click("Open a request that it slowed")
step = page.see(".details h2", "Step")
details = page.see(".details")
first_time = re.search(r"[\d.]+ (ns|µs|ms|s)\b", details)
verdict(first_time[1] in ("ms", "s"), f"{step!r} took {first_time[0]}: {details!r}")
