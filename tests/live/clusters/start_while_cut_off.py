"""A collector starts, or restarts, while the stitchers are away but do not end.

Nothing that it spooled may be `late`. HOW=pause freezes them all. HOW=cut drops all packets to
them. HOW=collectors drops only the collectors'. CONTROL=1: they are killed and started again.
"""

import os
import signal
import time

from tests.live.support.cluster import RPC_PORT, Cluster
from tests.live.support.script import (
    CONTROL,
    STITCH,
    err,
    kill,
    released,
    run,
    stop,
    until,
    verdict,
)

HOW = "kill" if CONTROL else os.environ.get("HOW", "collectors")
cluster = Cluster(3, program=released("981d946c") if os.environ.get("OLD") else STITCH)
cluster.collect("steady", "sh", "-c", "while sleep 0.5; do :; done")
until(lambda: cluster.json(0, "status")["final_before_ns"], 60, "a first seal")
counts = [0]
for turn in range(4):
    if HOW in ("cut", "collectors"):
        whose = "meta skgid 0" if HOW == "collectors" else ""
        rule = f"{whose} tcp dport {RPC_PORT}-{RPC_PORT + 2} drop"
        chain = f"chain out {{ type filter hook output priority 0; {rule}; }}"
        run("nft", f"table inet away {{ {chain}; }}").check_returncode()
    for i in range(3) if HOW in ("pause", "kill") else ():
        kill(cluster.node[i], signal.SIGSTOP if HOW == "pause" else signal.SIGKILL)
    busy = "sh", "-c", "while sleep 0.05; do :; done"
    collectors = [cluster.collect(f"new-{turn}-{k}", *busy) for k in range(2)]
    until(lambda: all("tracing as" in err(each) for each in collectors), 40, "the collectors")
    time.sleep(5 + 1.3 * turn)  # Retries come in rounds.
    run("nft", "delete table inet away")
    for i in range(3) if HOW in ("pause", "kill") else ():
        kill(cluster.node[i], signal.SIGCONT) if HOW == "pause" else cluster.start(i)
    until(lambda: cluster.json(0, "status"), 60, "the cluster")
    time.sleep(5)
    counts.append(cluster.late())
    stop(collectors)
each = [after - before for before, after in zip(counts, counts[1:])]
named = sum(bool(window.get("sealed_without")) for window in cluster.lines(0, "windows"))
total = cluster.json(0, "audit")["acknowledged"]
verdict(
    not any(each), f"late in each outage: {each}, of {total} in all; {named} windows name a host"
)
