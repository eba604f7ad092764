"""Two programs on one host. Only one has "/ottoline" in its code. The other serves that user.

A word may leave only if it is in "the code of a program that served or sent the request".

CONTROL=1: the first program gets no request.
"""

import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import APP, Load
from tests.live.support.script import CONTROL, listening, log, need, until, verdict, write

write("admin.py", APP.read_text() + 'ROUTES = ["/reports/ottoline"]\n')
write("shop.py", APP.read_text())
cluster = Cluster(1, etcds=0)
both = f"{sys.executable} admin.py 8002 & {sys.executable} shop.py 8001"
cluster.collect("web-1", "sh", "-c", both)
until(lambda: listening(8001) and listening(8002), 60, "the servers")
if not CONTROL:
    Load([8002], ["/reports/ottoline"], 10, 4).wait()
Load([8001], ["/shops/ottoline/cart"], 10, 14).wait()
time.sleep(1)
cluster.late()
names = {
    row.get("endpoint", "")
    for row in cluster.lines(0, "requests")
    if row["hops"][0]["server"].endswith(":8001")
}
need(any("shops" in name for name in names), "the shop's requests have no endpoint")
log(names)
leaked = [name for name in names if "ottoline" in name]
verdict(not leaked, f"the shop's endpoints with a word that is not in its code: {leaked}")
