"""Makes the benchmarks' recordings, each with its truth."""

import json
import os
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from lab.grade.truth import Json
from lab.rig.programs import STITCH_LAB, flags
from lab.rig.usage import Process
from lab.suite import middle, payments, proxies, stores
from lab.suite.run import Run

COLLECTORS_COST = "collectors.json"


def fleet_command(**options: object) -> list[str]:
    return [str(STITCH_LAB), "fleet", *flags(**options)]


def simulate(folder: Path, **options: object) -> None:
    subprocess.run(fleet_command(output=folder, **options), check=True, stdout=subprocess.DEVNULL)


def _nginx(run: Run) -> str:
    """nginx in front of the payments application's pools."""
    return proxies.nginx(run, payments.tiers(run, roles=("ledger", "order")), workers=2)


def _postgres(run: Run) -> str:
    """A pool of Java threads that each make two queries."""
    database = stores.postgres(run)
    return middle.java(run, [database], [database], workers=8)


def _redis(run: Run) -> str:
    """nginx, Node.js and Redis: three event loops."""
    return proxies.nginx(run, [middle.node(run, [stores.redis(run)])])


def _haproxy(run: Run) -> str:
    """HAProxy, Python processes and memcached."""
    cache = stores.memcached(run)
    backs = [middle.python(run, [cache], host=f"python-{number}") for number in range(1, 5)]
    return proxies.haproxy(run, backs)


def _grpc(run: Run) -> str:
    """Two Go services that speak gRPC, before a ledger."""
    back = middle.go(run, [middle.http(payments.host(run, "ledger-1"))], host="back", serve="grpc")
    return middle.go(run, [{"client": "grpc", "address": back, "tls": ""}])


def _chatty(run: Run) -> str:
    """Python, with a hundred calls to Redis for each request."""
    return middle.python(run, *[[stores.redis(run)]] * 100)


@dataclass(frozen=True)
class Workload:
    start: Callable[[Run], str]  # Returns the address that takes the load.
    rate: int
    proxied: bool = False
    cpus: int | None = None  # For all of its servers together.


WORKLOADS = {
    "nginx": Workload(_nginx, 8000, proxied=True),
    "postgres": Workload(_postgres, 4000),
    "redis": Workload(_redis, 4000, proxied=True),
    "haproxy": Workload(_haproxy, 2500, proxied=True),
    "grpc": Workload(_grpc, 4000),
    "chatty": Workload(_chatty, 40),
    "nginx-overloaded": Workload(_nginx, 16000, proxied=True, cpus=1),
    "grpc-overloaded": Workload(_grpc, 8000, cpus=1),
}


def _confine(pid: int, cpus: list[int]) -> None:
    """All threads of the processes below `pid`."""
    for child in Process(pid).children():
        for task in Path(f"/proc/{child}/task").iterdir():
            os.sched_setaffinity(int(task.name), cpus)
        _confine(child, cpus)


def record(name: str, folder: Path, seed: int, seconds: int) -> None:
    """Traces real servers under an uneven load, and notes what the collectors took meanwhile."""
    workload = WORKLOADS[name]
    with Run(folder, seed) as run:
        address = workload.start(run)
        collectors = [Process(pid) for pid in run.collectors()]
        if workload.cpus:
            for collector in collectors:
                _confine(collector.pid, sorted(os.sched_getaffinity(0))[-workload.cpus :])
        before = sum(collector.cpu_seconds() for collector in collectors)
        front = proxies.FRONT if workload.proxied else False
        run.load(address, front=front, rate=workload.rate, seconds=seconds, failures=True)
        cost = {
            "cpu_s": sum(collector.cpu_seconds() for collector in collectors) - before,
            "peak_bytes": max(collector.peak_resident_bytes() for collector in collectors),
        }
    (folder / COLLECTORS_COST).write_text(json.dumps(cost))


def collectors_cost(folder: Path, events: float) -> Json:
    """Of their own processes, when `folder` was recorded."""
    cost = json.loads((folder / COLLECTORS_COST).read_text())
    return {
        "collector_ns_per_event": round(cost["cpu_s"] / events * 1e9),
        "collector_mb": cost["peak_bytes"] >> 20,
    }


def plain_share(folder: Path) -> float:
    """The part of the recorded events that are calls, switches, wakes and arrivals."""
    table = subprocess.check_output([STITCH_LAB, "profile", folder], text=True)
    return 1 - float(table.splitlines()[-1].split("|")[3].strip(" %")) / 100
