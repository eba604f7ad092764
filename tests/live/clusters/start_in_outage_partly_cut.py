"""A collector starts while etcd is away, and reaches one of three stitchers, which all restart.

None of its events may be `late`. It is a race. CONTROL=1: it reaches all three.
"""

import subprocess
import time

from tests.live.support.cluster import RPC_PORT, Cluster
from tests.live.support.script import CONTROL, STITCH, err, kill, spawn, until, verdict

GROUP = 23000
cluster = Cluster(3)
cluster.fleet("steady", 3, 600, "--rate=100", "--shape=lean")
time.sleep(2)
collectors = []
for turn in range(5):
    kill(cluster.etcd[0])
    ports = ", ".join(str(RPC_PORT + (turn + other) % 3) for other in (1, 2))
    rules = f"""table inet cut{turn} {{ chain out {{ type filter hook output priority 0;
      meta skgid {GROUP + turn} tcp dport {{ {ports} }} {"accept" if CONTROL else "drop"}
    }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    place = f"--cluster={cluster.addrs}", f"--host=new-{turn}", f"--spool=spool-{turn}"
    busy = "sh", "-c", "while sleep 0.05; do :; done"
    command = STITCH, "collect", *place, "--ring-size=256K", "--", *busy
    collectors.append(spawn(command, f"new-{turn}", group=GROUP + turn))
    until(lambda: "tracing as" in err(collectors[-1]), 40, "the collector")
    time.sleep(5)
    for i in range(3):
        kill(cluster.node[i])
        cluster.start(i)
    time.sleep(2)
    cluster.start_etcd(0)
    until(lambda: cluster.ready(3), 60, "the cluster")
    time.sleep(4)
    subprocess.run(["nft", f"delete table inet cut{turn}"], check=True)
    if late := cluster.late():
        break
verdict(not late, f"{late} events are late")
