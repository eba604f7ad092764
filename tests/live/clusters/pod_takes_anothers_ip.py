"""All stitchers' pods are deleted at once, as docs/kubernetes.md says for an upgrade. The new pods
get the same IPs in another order, and the DNS has the old ones for 5 s more.

CONTROL=1: they get unused IPs, and the DNS is just as late.
"""


import time

from tests.live.support.pods import STITCHERS, Pods
from tests.live.support.script import CONTROL, err, log, verdict
from tests.live.support.upkeep import Host, final_age, within


pods = Pods()
pods.install()
web = Host(pods, "web", 8001).collect("--certs=certs/collector").load()
time.sleep(4)
log(pods.state())
pods.delete(*STITCHERS)
ips = (23, 24, 25) if CONTROL else (14, 15, 13)
for pod, ip in zip(STITCHERS, ips):
    pods.create(pod, ip)
for pod in STITCHERS:
    pods.start(pod)
time.sleep(5)
pods.publish()
log("the DNS is right")


def well():
    time.sleep(4)
    log(pods.state())
    status = pods.status()
    return (
        final_age(status) < 5
        and all(node["live"] for node in status["nodes"])
        and not status["repairing"]
    )


holds = within(90, well)
for pod in STITCHERS:
    log(pod, pods.http(pod, "/healthz"), err(pods.process[pod])[-500:])
verdict(holds, pods.state())
