"""With --wait-for-hosts 10s, a collector's packets are lost for 8 s. No result may lack it.

CONTROL=1: they are refused as they are sent, so that TCP does not back off.
"""

import time

from lab.rig.network import nft
from tests.live.support.chain import Chain, group_of
from tests.live.support.script import CONTROL, need, stop, verdict

LOSE = f"""table ip cut {{
  chain out {{ type filter hook output priority 0; meta skgid {group_of("db-1")} ct mark set 1; }}
  chain in {{ type filter hook input priority 0; ct mark 1 drop; }}
}}"""

hosts = ["web-1", "db-1"]
cluster = Chain(3, etcds=1, flags=["--wait-for-hosts=10s"])
cluster.trace(hosts, ["--ring-size=256K"])
client = cluster.client(108, hosts, 10)
time.sleep(5)
lasted = 0.0
for _ in range(6):  # Only some cuts do it.
    began = time.time()
    cluster.cut_host("db-1") if CONTROL else nft(LOSE)
    time.sleep(8)
    cluster.heal()
    lasted = max(lasted, time.time() - began)
    time.sleep(9.13)
need(lasted < 8.6, "a cut took too long")
client.wait()
time.sleep(1)
stop(list(cluster.collectors.values()))
late = cluster.settle()["unmatched"]["late"]
rows = cluster.lines(0, "requests?range=0..")
split = sum(len(row["hops"]) == 1 for row in rows)
verdict(
    not late and not split,
    f"after cuts of {lasted:.1f} s, {split} of {len(rows)} final requests are split, and {late} "
    "events are late",
)
