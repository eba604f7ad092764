"""After text was selected for over 40 s, the page says that a healthy stitcher does not answer."""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, open_page
from tests.live.support.script import CONTROL, verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 200, *LEAN)
page = open_page()
page.see(".live", "live")
page.script("getSelection().selectAllChildren(document.querySelector('.verdict'))")
time.sleep(5 if CONTROL else 45)
page.script("getSelection().removeAllRanges()")
alerts = set()
for _ in range(20):
    alerts.update(page.texts("[role=alert]"))
    time.sleep(0.1)
verdict(not any("does not answer" in alert for alert in alerts), f"the alerts were {alerts}")
