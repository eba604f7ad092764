"""When all collectors die, the banner "Not live" goes as soon as their hosts are given up.

CONTROL=1: they are not given up yet.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, open_page
from tests.live.support.script import CONTROL, kill, verdict

cluster = Cluster(1, etcds=0, flags=[f"--silence-limit={'90s' if CONTROL else '15s'}"])
fleet = cluster.fleet("f", 3, 100, *LEAN)
page = open_page()
page.see(".live", "live")
time.sleep(3)
kill(fleet)
page.see(".banner", "Not live")
time.sleep(16)
banners = page.texts(".banner")
verdict(any(banners), f"over 20 s after the last result, the banners are {banners}")
