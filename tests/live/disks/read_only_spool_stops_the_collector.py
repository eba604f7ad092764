"""An error turns the spool's file system read-only, and the collector is then restarted.

All of its files can still be read. The next collector must send them, and trace the host.

CONTROL=1: the file system has no error.
"""

import time
from pathlib import Path

from lab.rig.hosts import collect_command
from lab.rig.processes import stop
from lab.rig.programs import output
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, log, need, spawn, verdict
from tests.live.support.upkeep import Host, disk, final_age, restart, status_of, within

cluster = Cluster(1, etcds=0)
disk("spool-web", "400M", "-e", "remount-ro")
Host(cluster, "other", 8002).collect().load(5)
web = Host(cluster, "web", 8001).collect()
time.sleep(3)
stop(cluster.node[0])
web.load()
time.sleep(4)
web.rest()
time.sleep(0.5)
stop(web.collector)
if not CONTROL:
    device = Path(output("findmnt", "-no", "SOURCE", "spool-web").strip()).name
    Path(f"/sys/fs/ext4/{device}/trigger_fs_error").write_text("a bad block")
need(sum(len(f.read_bytes()) for f in Path("spool-web").glob("*.batches")), "nothing is spooled")
restart(cluster)
flags = "--tier=web", f"--pid={web.server.pid}", "--ring-size=256K"
again = spawn(collect_command(cluster.addrs, "spool-web", "web", *flags), "again")
within(40, lambda: again.poll() is not None or web.listed() == len(web.done))
time.sleep(3)
log(err(again))
verdict(
    again.poll() is None and web.listed() == len(web.done),
    f"the collector's exit code is {again.poll()}; {web.listed()} of {len(web.done)} spooled "
    f"requests are listed; final results are {final_age(status_of(cluster))} s old",
)
