"""A cluster under CPU quotas that its load fills to a chosen share."""

import json
import signal
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import SimpleNamespace

from lab.overhead.tracers import cpu_ns
from lab.suite.machine import cpu_limiter
from tests.live.support.cluster import Cluster
from tests.live.support.script import DIR, kill, log, need, out, until, verdict

SLEEPS = "import random, time\nwhile True: time.sleep(random.random() / 500)"


@contextmanager
def quotas(cluster, busy):
    """Measures the load for 10 s. The quotas are gone afterwards."""
    pids = [node.pid for node in cluster.node.values()]
    time.sleep(10)
    before = cpu_ns(pids)
    time.sleep(10)
    cores = (cpu_ns(pids) - before) / 10e9 / len(pids) / busy
    log(f"{cores:.2f} cores each")
    with ExitStack() as cgroups:
        for pid in pids:
            owner = SimpleNamespace(scratch=Path(f"{DIR}-{pid}"), callback=cgroups.callback)
            cpu_limiter(owner, pid, int(cores * 100_000))()
        time.sleep(5)
        yield


def look(cluster):
    """Times are in seconds. None if the first stitcher cannot tell."""
    status, extent = cluster.json(0, "status"), cluster.json(0, "extent")
    if not status or not extent:
        return None
    seen = SimpleNamespace(
        age=round(time.time() - extent["newest_ns"] / 1e9, 2),
        lag=round(time.time() - extent["final_before_ns"] / 1e9, 2),
        backlog=status["final_backlog_ns"] / 1e9,
        slowed=sum(host["slowed"] for host in status["hosts"]),
        live=sum(node["live"] for node in status["nodes"]),
        **{key: status[key] for key in ("overloaded", "old_windows_first", "seal_waits_for")},
    )
    log(*(f"{key}={value}" for key, value in vars(seen).items()))
    return seen


def watch(cluster, seconds):
    seen = []
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        seen += filter(None, [look(cluster)])
        time.sleep(1)
    return seen


def recovery(cluster, seconds):
    """How long final results take to be prompt again."""
    began = time.monotonic()
    while time.monotonic() < began + seconds:
        if any(one.lag < 3 and not one.overloaded for one in watch(cluster, 1)):
            return time.monotonic() - began
    return float("inf")


def events_of(fleet):
    until(lambda: fleet.poll() is not None, 240, "the fleet to end")
    need(fleet.returncode == 0, "the fleet failed")
    log(out(fleet))
    return json.loads(out(fleet))["events"]


def ride_out(busy, lost):
    """Kills the stitchers `lost`, and lifts the quotas after a while. Ends in a verdict.

    Beside the fleet runs a real collector with a tiny spool.
    """
    cluster = Cluster(4, memory="1G", disk="4G", zones=2)
    fleet = cluster.fleet("f", 30, 165, "--shape=lean", "--rate=100000", "--incident=none")
    collector = cluster.collect("real", sys.executable, "-c", SLEEPS, flags=["--spool-size=64K"])
    with quotas(cluster, busy):
        for i in lost:
            kill(cluster.node[i])
        seen = watch(cluster, 90)
    took = recovery(cluster, 45)
    kill(collector, signal.SIGTERM)
    made = events_of(fleet)
    audit = cluster.settle()
    hosts = cluster.json(0, "status")["hosts"]
    dropped = {host["host"]: host["lost"]["spool_full"] for host in hosts}
    backlog = max(one.backlog for one in seen)
    promises = {
        "the backlog is bounded": backlog < 60,
        "slowing is reported": all(one.overloaded for one in seen if one.lag > 30),
        "all is final soon after": took < 45,
        "the audit balances": audit["balanced"] and audit["acknowledged"] > made,
        "nothing is late": audit["unmatched"]["late"] == 0,
        "only the tiny spool drops": sum(audit["lost"].values()) == dropped.get("real", 0),
    }
    broken = [name for name, holds in promises.items() if not holds]
    verdict(
        not broken,
        f"a backlog of {backlog:.0f} s, answers {max(one.age for one in seen):.0f} s old, final "
        f"after {took:.0f} s, {dropped.get('real', 0)} events dropped. Broken: {broken}",
    )
