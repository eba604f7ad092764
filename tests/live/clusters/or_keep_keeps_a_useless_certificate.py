"""The chart is removed and installed again as docs/kubernetes.md says, so with a new `stitch
certs`. The node's spool folder stays. The collector's pod starts 3 s before the stitchers
answer. The commands are the chart's; the init container is run again until it succeeds, and the
collector whenever it ends, as a kubelet does.

CONTROL=1: the node's folder is empty, as at the first install.
"""


import shutil
import threading
import time

from lab.rig.processes import stop
from lab.rig.programs import output
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, err, log, run, spawn, until, verdict
from tests.live.support.upkeep import Host, status_of, within


output(STITCH, "certs", "--output=certs", "--etcd-hosts=127.0.0.1")
cluster = Cluster(1, etcds=0, flags=["--certs=certs/stitcher"])
web = Host(cluster, "web", 8001).load()


def pod(node):
    while True:
        done = run(
            STITCH,
            "enrol",
            f"--cluster={cluster.addrs}",
            "--certs=certs/enrol",
            f"--host={node}",
            "--output=spool/certs",
            "--or-keep",
        )
        log("init container:", done.returncode, done.stdout, done.stderr)
        if done.returncode == 0:
            break
        time.sleep(2)
    while True:
        web.collector = spawn(
            [
                STITCH,
                "collect",
                f"--cluster={cluster.addrs}",
                "--certs=spool/certs",
                f"--host={node}",
                "--spool=spool",
                f"--pid={web.server.pid}",
                "--ring-size=256K",
            ],
            "collector",
        )
        if web.collector.wait() == 0:
            return


def sends(node):
    hosts = status_of(cluster).get("hosts", [])
    return any(one["acknowledged"] for one in hosts if one["host"] == node)


threading.Thread(target=pod, args=["node-1"], daemon=True).start()
until(lambda: sends("node-1"), 60, "the first install")
stop(web.collector)
stop(cluster.node[0])
output("rm", "-r", "node0", "certs")
output(STITCH, "certs", "--output=certs", "--etcd-hosts=127.0.0.1")
if CONTROL:
    shutil.rmtree("spool")
threading.Thread(target=pod, args=["node-1"], daemon=True).start()
time.sleep(3)
cluster.start(0)
holds = within(90, lambda: sends("node-1"))
log(err(web.collector)[-700:])
verdict(holds, f"the node sends: {holds}; its collector runs: {web.collector.poll() is None}")
