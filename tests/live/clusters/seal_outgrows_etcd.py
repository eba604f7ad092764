"""The seal lists late and stopped hosts in one etcd value. Past 1.5 MiB nothing is stored any more.

5,000 hosts have run and been stopped cleanly that day. Then 1,000 others die, beside three that go
on. Names of 250 bytes only make it quicker.

CONTROL=1 has short names.
"""

import time

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    LAB,
    Cluster,
    log,
    log_of,
    must,
    need,
    spawn,
    until,
    verdict,
    within,
)

cluster = Cluster(3, ["--wait-for-hosts=1s"])
prefix = "h" * (2 if CONTROL else 236)
quiet = "--rate=100", "--shape=lean", "--incident=none", "--threads=1", f"--cluster={cluster.addrs}"


def hosts():
    return until(60, lambda: cluster.json(0, "status"), "a status")["hosts"]


def stored():
    """The time of the newest stored results."""
    return until(60, lambda: cluster.json(0, "extent"), "the extent")["stored_before_ns"] / 1e9


def goes_on():
    """Whether the present moment is stored within 30 s."""
    now = time.time()
    caught_up = within(30, lambda: stored() > now)
    log(f"stored results are {time.time() - stored():.0f} s old")
    return caught_up


for i in range(5):
    when = f"--start={int(time.time()) - 600 + 10 * i}", "--seconds=0.5", "--flat-out"
    must(LAB, "fleet", f"--prefix={prefix}{i}-", f"--seed={i + 10}", "--hosts=1000", *when, *quiet)
    until(90, lambda: not hosts(), "the stopped hosts to leave")
spawn("steady", LAB, "fleet", "--hosts=3", "--network=1", "--seed=2", "--seconds=900", *quiet)
many = spawn("many", LAB, "fleet", f"--prefix={prefix}-", "--hosts=1000", "--seconds=900", *quiet)
until(90, lambda: sum(bool(one["progress_ns"]) for one in hosts()) == 1003, "the hosts")
need(goes_on(), "the cluster is behind already")
many.kill()
time.sleep(10)
if not (fine := goes_on()):
    log("restarting all stitchers")
    for i in cluster.node:
        cluster.kill(i)
        cluster.start(i)
    fine = goes_on()
if not fine:
    log("retiring the dead hosts")
    dead = [one["id"] for one in hosts() if one["host"].startswith(prefix)]
    spawn("retire", STITCH, "retire", f"--cluster={cluster.addrs}", *dead)
    time.sleep(15)
    goes_on()
status = cluster.status()
log({key: status[key] for key in ("seal_waits_for", "meta_store_writable")})
refused = [
    line for i in range(3) for line in log_of(f"node{i}").splitlines() if "too large" in line
]
log(refused[-1:])
need(fine or refused, "the cluster is behind for another reason")
verdict(fine, "stored results go on", "they do" if fine else "they stand, also after a restart")
