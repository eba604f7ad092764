"""A collector with the default spool is stopped cleanly, and started under another name.

The manual says that the folder moves, and that the id stays. CONTROL=1 kills the collector instead.
"""

import time
from pathlib import Path

from tests.live.support.operated import CONTROL, Cluster, Host, verdict

cluster = Cluster()
web = Host(cluster, "web", 8001).collect(spool=False).load()
time.sleep(4)
before = {one["id"] for one in cluster.status()["hosts"]}
web.collector.kill() if CONTROL else web.collector.stop()
web.name = "web-1"
web.collect(spool=False)
time.sleep(4)
after = {one["id"] for one in cluster.status()["hosts"] if one["host"] == "web-1"}
folders = sorted(one.name for one in Path("state/stitch/spool").iterdir())
verdict(
    before == after and folders == ["web-1"],
    f"the id {before}, and one folder",
    f"the id {after}, and {folders}",
)
