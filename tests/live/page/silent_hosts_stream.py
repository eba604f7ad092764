"""Fleet counts hosts that have stopped sending as streaming."""

import re
import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, open_page
from tests.live.support.script import kill, verdict

cluster = Cluster(1, etcds=0)
fleet = cluster.fleet("f", 3, 100, *LEAN)
page = open_page("view=fleet")
page.see(".tiles", r"(?i)hosts streaming\s+3")
kill(fleet)
time.sleep(20)
count = int(re.search(r"(?i)hosts streaming\s+(\d+)", page.see(".tiles"))[1])
verdict(count == 0, f"{count} hosts stream, 20 s after their last batch")
