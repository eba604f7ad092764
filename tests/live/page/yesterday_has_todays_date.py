"""A range of yesterday is shown under today's date, and as "live"."""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, open_page
from tests.live.support.script import CONTROL, verdict

cluster = Cluster(1, etcds=0)
start = (int(time.time()) // 86400 - 1) * 86400 + 43200
cluster.fleet("past", 3, 20, *LEAN, "--flat-out", f"--start={start}").wait()
if not CONTROL:
    cluster.fleet("live", 3, 60, *LEAN)
time.sleep(5)
page = open_page(f"range={start + 12}..{start + 18}")
page.see("h1", "compactor")
date = time.strftime("%Y-%m-%d", time.gmtime(start))
heading = page.see("h2", "Latency")
verdict(date in page.see("main"), f"a range of {date} has the heading {heading!r}")
