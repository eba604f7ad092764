"""With its stitcher frozen, a click on a link makes the old view look live again."""

import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, looks_live, open_page
from tests.live.support.script import CONTROL, kill, verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 100, *LEAN)
page = open_page()
page.see(".live", "live")
kill(cluster.node[0], signal.SIGSTOP)
page.see("[role=alert]", "Not live")
if not CONTROL:
    page.click("Fleet")
live = False
for _ in range(20):
    live |= looks_live(page)
    time.sleep(0.1)
kill(cluster.node[0])
verdict(not live, f"after the click, the page says live: {live}")
