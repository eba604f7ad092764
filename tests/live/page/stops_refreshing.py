"""The page of an endpoint that has had no traffic for 4 minutes stops for good, and says "live".

CONTROL=1: its traffic goes on.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import asks, looks_live, open_page
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001, flags=["--name-routes"])
Load([8001], ["/read"], 20, 400)
Load([8001], ["/pay"], 20, 300 if CONTROL else 15)
time.sleep(8)
page = open_page("endpoint=GET%20/pay")
page.see(".live", "live")
time.sleep(280)
Load([8001], ["/pay"], 20, 60)
time.sleep(10)
asking, live = asks(page), looks_live(page)
verdict(asking or not live, f"the page asks: {asking}; it says live: {live}")
