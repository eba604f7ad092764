"""A mutex in a tier of several processes is called a "file lock". No program here locks a file.

CONTROL=1: the tier has one process.
"""

import time

from tests.live.support.bridged import CONTROL, Cluster, Load, log, need, verdict

cluster = Cluster()
webs = [10] if CONTROL else [10, 11, 12, 13]
for n in webs:
    cluster.app(n, f"web-{n}", "web")
export = {"lock": True, "compute": 0.001}
for n in webs:
    Load(f"10.9.0.{n}", "/cart", 6, {"lock": True, "sleep": 0.001})
    Load(f"10.9.0.{n}", "/export", 1, export)
time.sleep(30)
export["compute"] = 0.1
time.sleep(20)
verdicts = []
for _ in range(5):
    verdicts.append(cluster.row("why")["verdict"])
    log(verdicts[-1])
    time.sleep(4)
need(any("lock" in text for text in verdicts), "no lock was named")
false = sum("file lock" in text for text in verdicts)
verdict(false, f"{false} of 5 verdicts speak of a file lock")
