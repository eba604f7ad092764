"""Incidents on an untidy estate: several runtimes, shards, health checks and steady nuisances."""

import threading
from contextlib import suppress
from typing import Mapping
from urllib.request import urlopen

from lab.grade.truth import NO_REQUEST
from lab.rig.network import free_address
from lab.rig.programs import STITCH_LAB, flags
from lab.suite import middle, payments, proxies, stores
from lab.suite.middle import http
from lab.suite.run import Run
from lab.suite.scenario import Purpose, Shape, scenario

messy = scenario(Purpose.INCIDENT, Shape.PROXY)
HOUR = 3600


def _probe(run: Run, addresses: list[str]) -> None:
    """Health checks, straight to each inner host."""
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(0.5):
            for address in addresses:
                with suppress(OSError):
                    urlopen(f"http://{address}/check/{NO_REQUEST}/1/1", timeout=5).close()

    thread = threading.Thread(target=repeat)
    thread.start()
    run.callback(thread.join)
    run.callback(done.set)


def _nuisance(run: Run) -> None:
    """A job server that no user's request reaches, and whose lock is always held for seconds."""
    hold = dict(incident="hold", holder_does="sleep", incident_ms=1200, incident_every_ms=300)
    always = dict(incident_after=0, incident_for=24 * HOUR, truth=run.scratch)
    command = (
        STITCH_LAB,
        "payments",
        "ledger",
        *flags(host="jobs", data=run.scratch, **hold, **always),
    )
    address = free_address()
    run.serve("jobs", "jobs", address, *command, f"--listen={address}", "--sync-one-in=0")
    run.spawn(
        "job-load",
        [STITCH_LAB, "payments", "load", *flags(peers=address, rate=5, seconds=24 * HOUR)],
    )


def estate(run: Run, options: Mapping[str, payments.Options] = {}) -> str:
    """nginx before two shards: Go in front of one, and Node.js with Redis in front of the other.

    `options` are by host."""
    _nuisance(run)

    def host(name: str, *peers: str) -> str:
        return payments.host(run, name, peers, dict(options.get(name, {}), decoys=2))

    ledgers = [host("ledger-1"), host("ledger-2")]
    orders = [host("order-1", ledgers[0]), host("order-2", ledgers[1])]
    services = [middle.go(run, [http(orders[0])])]
    services += [middle.node(run, [stores.redis(run)], [http(orders[1], pool=64)])]
    front = proxies.nginx(run, services)
    _probe(run, ledgers)
    return front


def _load(run: Run, front: str) -> None:
    run.load_through_incident(front, front=proxies.FRONT, rate=200)


@messy
def messy_lock_fills_one_shard(run: Run) -> None:
    hold = dict(incident="hold", holder_does="sleep", incident_ms=200, incident_every_ms=400)
    _load(run, estate(run, {"ledger-2": hold, "order-2": {"threads": 3}}))


@messy
def messy_slow_code_in_one_shard(run: Run) -> None:
    _load(run, estate(run, {"order-1": dict(incident="cpu", incident_ms=40, incident_one_in=5)}))


@messy
def messy_two_causes(run: Run) -> None:
    sleep = dict(incident="sleep", incident_ms=25, incident_one_in=1, threads=64)
    hold = dict(incident="hold", holder_does="sleep", incident_ms=60)
    _load(run, estate(run, {"order-1": sleep, "ledger-1": hold}))


@messy
def messy_hang_beside_a_usual_one(run: Run) -> None:
    hold = dict(incident="hold", holder_does="sleep", incident_ms=1000 * HOUR)
    front = estate(run, {"ledger-1": hold})
    run.load_through_incident(front, failures=True, front=proxies.FRONT, rate=20, patience=0)


@scenario(Purpose.CALM, Shape.PROXY, runs=2)
def calm_messy(run: Run) -> None:
    _load(run, estate(run))
