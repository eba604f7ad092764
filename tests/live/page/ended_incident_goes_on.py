"""With a range that ends now, as alerts link to, an incident that has ended is shown with no end.

CONTROL=1 gives no range.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, open_page
from tests.live.support.script import CONTROL, verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 6, 100, *LEAN, "--incident-from=0.08", "--incident-to=0.14")
time.sleep(28)
page = open_page("" if CONTROL else "range=-15m..now")
page.see("h1", "compactor")
chip = page.see(".verdict .chip", "From")
verdict(" to " in chip, f"14 s after the incident, its mark says {chip!r}")
