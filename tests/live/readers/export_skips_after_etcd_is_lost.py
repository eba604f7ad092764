"""An exporter with --follow --id is stopped, all of etcd's disks are lost and the stitchers rebuild
it. The exporter then starts on another machine, as a pod does. It must skip no span, or at least
say so. CONTROL=1: etcd restarts with its disks.
"""

import os
import shutil
import time

from tests.live.support.world import (
    CONTROL,
    DIR,
    SECOND,
    TERM,
    World,
    err,
    kill,
    log,
    read_lines,
    verdict,
    void,
)

hosts = ["web-1", "db-1"]
w = World(3)
w.trace(hosts)
exporter = w.export("stored", 24318, "--follow", "--id", "main")
time.sleep(2)
client = w.client(45, rate=20, hosts=hosts)
time.sleep(10)
kill(exporter, TERM)
for e in range(3):
    kill(w.etcd[e])
time.sleep(1)
for e in range(3):
    if not CONTROL:
        shutil.rmtree(f"{DIR}/etcd{e}")
    w.start_etcd(e, *["--bootstrap"] * (not CONTROL))
w.final_past(time.time_ns() + 15 * SECOND, 60) or void("etcd was not rebuilt")
os.environ["XDG_STATE_HOME"] = DIR + "/another-machine"
exporter = w.exporter("again", 24318, "--follow", "--id", "main")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
time.sleep(3)
stored, sent = {r["id"] for r in w.lines(0, "requests")}, {
    s[5] for post in read_lines("stored.jsonl") for s in post["spans"]
}
log("its log:", repr(err(exporter)))
verdict(
    stored <= sent,
    f"all {len(stored)} stored requests exported",
    f"{len(stored - sent)} that were never sent",
)
