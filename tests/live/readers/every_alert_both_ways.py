"""Each shipped alert is quiet on a sound cluster, and fires under Prometheus once its fault comes.

The rules differ only in patience.
"""

import itertools
import json
import os
import shutil
import signal
import sys
import threading
import time
from pathlib import Path
from urllib.request import urlopen

import yaml

from lab.rig.network import is_listening
from lab.rig.usage import Process
from tests.live.support.cluster import ETCD_PORT, RPC_PORT, Cluster, cut
from tests.live.support.readers import Load, Prometheus, web
from tests.live.support.script import (
    ROOT,
    STITCH,
    err,
    kill,
    log,
    run,
    spawn,
    until,
    verdict,
    write,
)

rules = yaml.safe_load((ROOT / "packaging/alerts.yml").read_text())
untried = {rule["alert"] for rule in rules["groups"][0]["rules"]}
# It takes a build with a bug, on which lab.faults.poison looks for its metric.
untried.remove("StitchBatchesSetAside")
for rule in rules["groups"][0]["rules"]:
    rule["for"] = "5s"


def firing():
    return {alert["labels"]["alertname"] for alert in prometheus.alerts("firing")}


def check(fault, *names, ends=lambda: None):
    """`ends` mends the fault, and its alerts must then end too."""
    alerts = {f"Stitch{name}" for name in names}
    if early := alerts & firing():
        verdict(False, f"{early} fired before its fault")
    fault()
    try:
        until(lambda: alerts <= firing(), 120, "alerts")
        log(names, "fired, among", sorted(firing()))
        if ends():
            until(lambda: not alerts & firing(), 120, "their end")
    except TimeoutError as error:
        verdict(False, f"{names}: {error}; {firing()} fire")
    untried.difference_update(alerts)


def behave(**settings):
    return lambda: write("set-8001", json.dumps({"*": {"sleep": 0.05} | settings}))


def resume(process):
    return lambda: process.send_signal(signal.SIGCONT) or True


def stop_etcd_for_long():
    cluster.etcd[0].send_signal(signal.SIGSTOP)
    time.sleep(60)


def cut_from_etcd():
    rule = f"meta skgid {RPC_PORT + 2} tcp dport {ETCD_PORT} drop"
    run(
        "nft", f"table inet etcd {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
    )


def mend_links():
    return run("nft", "flush", "ruleset")


def kill_a_collector():
    victim = cluster.collect("idle-1", "sleep", "600")
    until(lambda: "tracing as" in err(victim), 30, "the collector")
    time.sleep(2)
    kill(victim)
    cluster.collect("idle-1", "sleep", "600")


def kill_what_answers():
    while "StitchStepFails" not in firing():
        if victim := Process(cluster.node[0].pid).answer_process():
            os.kill(victim.pid, signal.SIGKILL)
        time.sleep(3)


def start_jobs():
    """One worker, which starts again if it dies, gets five orders a second."""
    spawn(["redis-server", "--port", "6400", "--save", ""], "redis")
    os.environ.update(QUEUES_FOLDER=".", QUEUES_BROKER=":6400", QUEUES_BANK="127.0.0.1:8003")
    python = f"{sys.executable} -m lab.queues.services"
    spawn(f"{python}.servers 127.0.0.1:8003".split(), "bank")
    until(lambda: is_listening("127.0.0.1:6400") and is_listening("127.0.0.1:8003"), 30, "servers")
    shop = f"{python}.servers 127.0.0.1:8002 list".split()
    worker = "sh", "-c", f"while :; do {python}.workers list_inline; done"
    cluster.collect("shop-1", *shop, flags=["--tier=shop"])
    cluster.collect("settler-1", *worker, flags=["--tier=settler"])
    until(lambda: is_listening("127.0.0.1:8002"), 30, "the shop")
    threading.Thread(target=keep_ordering, daemon=True).start()
    time.sleep(20)


def keep_ordering():
    for number in itertools.takewhile(lambda _: orders, itertools.count()):
        order = {"number": number, "seconds": orders["seconds"]}
        order["fatal"] = orders["fatal"] and number % 5 == 0
        urlopen("http://127.0.0.1:8002/orders", json.dumps(order).encode()).close()
        time.sleep(0.2)


def order_so(**changes):
    return lambda: orders.update(changes) or True


def lose_two_disks():
    # A late host keeps batches unsealed, and some have both copies on those two.
    cluster.fleet("late", 12, 600, "--shape=lean", "--rate=3000")
    time.sleep(10)
    collector.send_signal(signal.SIGSTOP)
    time.sleep(10)
    for i in 1, 2:
        kill(cluster.node[i])
    for i in 1, 2:
        shutil.rmtree(cluster.data(i))


def force_out():
    for i in 1, 2:
        until(lambda: cluster.cli("drain", "--force", cluster.addr(i)).returncode == 0, 60, "drain")


def start_alone(days):
    kill(cluster.node[0])
    shutil.rmtree(cluster.data(0))
    run(STITCH, "certs", f"--output=certs{days}", f"--days={days}")
    cluster.members, cluster.flags[2:] = "", [f"--certs=certs{days}/stitcher"]
    cluster.addrs = cluster.addr(0)
    cluster.start(0)


def lose_results():
    cluster.fleet("few", 3, 20, "--flat-out", "--certs=certs10/collector").wait()
    time.sleep(5)
    kill(cluster.node[0])
    for file in Path(cluster.data(0)).rglob("result-*"):
        file.unlink()
    cluster.start(0)


def swamp():
    """A whole core can keep up with that, so others take most of it."""
    core = min(os.sched_getaffinity(0))
    run("taskset", "-a", "-cp", core, cluster.node[0].pid)
    for number in range(7):
        spawn(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"], f"spinner{number}")
    cluster.fleet("many", 24, 150, "--rate=200000", "--certs=certs10/collector")


behave()()
cluster = Cluster(3, flags=["--silence-limit=50s"])
collector = web(cluster, "web-1", "web", 8001)
load = Load([8001], ["/pay"], 60, 900, threads=32)
prometheus = Prometheus(3, rules=write("rules.json", json.dumps(rules)))
for _ in range(30):
    if firing():
        verdict(False, f"{firing()} fired on a sound cluster")
    time.sleep(1)
check(behave(sleep=0.3), "LatencyRose", ends=behave())
check(behave(fail=0.3), "RequestsFail", ends=behave())
check(
    lambda: setattr(load, "end", 0), "RequestsStopped", ends=lambda: Load([8001], ["/pay"], 30, 900)
)
check(threading.Thread(target=kill_what_answers, daemon=True).start, "StepFails", ends=lambda: True)
check(kill_a_collector, "LosesEvents")
orders = {"seconds": 0.02, "fatal": False}
start_jobs()
check(order_so(seconds=0.5), "JobsWait", ends=order_so(seconds=0.02))
check(order_so(fatal=True), "JobsFail", ends=orders.clear)
etcd = cluster.etcd[0]
check(lambda: etcd.send_signal(signal.SIGSTOP), "EtcdFails", ends=resume(etcd))
check(stop_etcd_for_long, "FinalResultsWait", ends=resume(etcd))
check(cut_from_etcd, "MissesEtcd", ends=mend_links)
check(lambda: cut(2), "NotReady", ends=mend_links)
check(lambda: collector.send_signal(signal.SIGSTOP), "HostLags")
check(lambda: None, "HostGivenUp", ends=resume(collector))
check(lose_two_disks, "ShortOfCopies", "DoesNotAnswer")
check(force_out, "AuditFails")
start_alone(820)
time.sleep(20)
check(lambda: start_alone(10), "CertificateExpires")
check(lose_results, "LostResults")
check(swamp, "Overloaded")
verdict(not untried, f"these alerts were not tried: {untried or None}")
