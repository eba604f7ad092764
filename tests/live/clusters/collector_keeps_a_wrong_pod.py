"""As pod_takes_anothers_ip.py, but only one node's DNS cache is late, by 8 s. The stitchers are
well.

CONTROL=1: the new pods get unused IPs.
"""


import shutil
import time
from pathlib import Path

from tests.live.support.pods import STITCHERS, Pods
from tests.live.support.script import CONTROL, STITCH, err, log, spawn, until, verdict
from tests.live.support.upkeep import Host, final_age, within


pods = Pods()
pods.install()
shutil.copy("hosts", "cache")
web = Host(pods, "web", 8001)
web.collector = spawn(
    [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        'mount --bind cache /etc/hosts; exec "$@"',
        "-",
        STITCH,
        "collect",
        f"--cluster={pods.addrs}",
        "--certs=certs/collector",
        "--host=web",
        "--spool=spool",
        f"--pid={web.server.pid}",
    ],
    "web",
)
until(lambda: "tracing" in err(web.collector), 60, "the collector")
web.load()
time.sleep(4)
log(pods.state())
pods.delete(*STITCHERS)
for pod, ip in zip(STITCHERS, (23, 24, 25) if CONTROL else (14, 15, 13)):
    pods.create(pod, ip)
pods.publish()
for pod in STITCHERS:
    pods.start(pod)
time.sleep(8)
with open("cache", "r+") as file:
    file.write(Path("hosts").read_text())
log("the node's DNS is right")


def well():
    time.sleep(10)
    log(pods.state(), pods.status().get("waiting_for"))
    return final_age(pods.status()) < 5


holds = within(90, well)
log(err(web.collector)[-600:])
verdict(holds, pods.state())
