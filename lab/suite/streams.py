"""Connections with 50 or more exchanges open at their peak, and calls from goroutines."""

import os
import signal
import threading
import time
from typing import Any
from urllib.request import urlopen

from lab.grade.truth import NO_REQUEST, Json
from lab.rig.usage import Process
from lab.suite import middle, payments, proxies, stores, wire
from lab.suite.middle import http
from lab.suite.patterns import certificate
from lab.suite.proxies import FRONT
from lab.suite.run import Run
from lab.suite.scenario import Purpose, Shape, scenario

in_go = scenario(Purpose.PATTERN, Shape.GO, overlap=50)
on_streams = scenario(Purpose.PATTERN, Shape.STREAMS, overlap=50)
RATE = 800
SLOW_RATE = 250  # For interpreters.
PAUSE_MS = 130  # Of every other request, which keeps about 50 open.


def _slow_ledger(run: Run, rate: int = RATE) -> Json:
    pauses = dict(
        incident="sleep", incident_ms=PAUSE_MS * RATE // rate, incident_one_in=2, incident_after=0
    )
    return http(payments.host(run, "ledger-1", options={**pauses, "incident_for": 600}))


def _go_grpc(run: Run, *stages: list[Json], host: str = "back", **settings: Any) -> Json:
    address = middle.go(run, *stages, host=host, serve="grpc", **settings)
    return {"client": "grpc", "address": address, "tls": settings.get("tls", "")}


def _grpc_calls(run: Run, parallel: bool, toolchain: str, **back: Any) -> None:
    """Each request makes two calls, while a timer makes others."""
    callee = _go_grpc(run, [_slow_ledger(run)], toolchain=toolchain, **back)
    other = _go_grpc(run, [stores.postgres(run)], host="store", toolchain=toolchain, **back)
    stages = [[callee, other]] if parallel else [[callee], [other]]
    run.load(middle.go(run, *stages, toolchain=toolchain, polls=20), rate=RATE)


@in_go
def go_grpc_in_sequence(run: Run) -> None:
    _grpc_calls(run, False, "debian")


@in_go
def go_grpc_in_parallel(run: Run) -> None:
    _grpc_calls(run, True, "current")


@in_go
def go_grpc_tls_in_sequence(run: Run) -> None:
    _grpc_calls(run, False, "current", tls=certificate(run), stream_workers=16)


@in_go
def go_grpc_tls_in_parallel(run: Run) -> None:
    _grpc_calls(run, True, "debian", tls=certificate(run))


@in_go
def go_grpc_streaming(run: Run) -> None:
    callee = _go_grpc(run, [_slow_ledger(run)]) | {"streaming": True}
    run.load(middle.go(run, [callee], toolchain="current"), rate=RATE)


@in_go
def go_grpc_cancelled(run: Run) -> None:
    """Half of the calls time out, and are made again."""
    callee = _go_grpc(run, [_slow_ledger(run)], toolchain="current") | {"timeout_ms": 60}
    run.load(middle.go(run, [callee]), rate=RATE)
    time.sleep(0.3)


@in_go
def go_grpc_from_deep_goroutines(run: Run) -> None:
    run.load(middle.go(run, [_go_grpc(run, [_slow_ledger(run)])], depth=3), rate=RATE)


@in_go
def go_grpc_from_a_pool(run: Run) -> None:
    """Goroutines behind a channel make the calls."""
    callee = _go_grpc(run, [_slow_ledger(run)])
    run.load(middle.go(run, [callee], workers=200, toolchain="current"), rate=RATE)


@scenario(Purpose.PATTERN, Shape.GO)
def go_pool_saturated(run: Run) -> None:
    """The workers take most jobs from a full channel, with no wake."""
    callee = _go_grpc(run, [stores.postgres(run)])
    run.load(middle.go(run, [callee], workers=2), rate=RATE)


@scenario(Purpose.PATTERN, Shape.GO)
def go_workers_on_demand(run: Run) -> None:
    """A request starts a worker, which goes on with other requests' jobs until none is left."""
    callee = _go_grpc(run, [stores.postgres(run)])
    run.load(middle.go(run, [callee], workers=2, on_demand=True), rate=RATE)


@scenario(Purpose.PATTERN, Shape.GO)
def go_workers_on_demand_call_http(run: Run) -> None:
    ledger = http(payments.host(run, "ledger-1"))
    run.load(middle.go(run, [ledger], workers=1, on_demand=True, toolchain="current"), rate=RATE)


@in_go
def go_grpc_older_than_the_collector(run: Run) -> None:
    """Collectors attach once the connections, with TLS, are in use."""
    tls, ledger = certificate(run), _slow_ledger(run)
    callee = _go_grpc(run, [ledger], traced=False, tls=tls)
    front = middle.go(run, [callee], traced=False, toolchain="current")
    urlopen(f"http://{front}/pay/{NO_REQUEST}/1/1").close()
    for host in "back", "go":
        run.attach(host, host)
        run.await_probes(host, "goroutines of")
    run.load(front, rate=RATE)


def _http2_calls(run: Run, parallel: bool, toolchain: str) -> None:
    tls = certificate(run)
    back = middle.go(run, [_slow_ledger(run)], host="back", toolchain=toolchain, tls=tls)
    callee, database = http(back, tls=tls), stores.postgres(run)
    stages = [[callee, database]] if parallel else [[callee], [database]]
    run.load(middle.go(run, *stages, toolchain=toolchain, polls=20), rate=RATE)


@in_go
def go_http2_tls_in_sequence(run: Run) -> None:
    _http2_calls(run, False, "debian")


@in_go
def go_http2_tls_in_parallel(run: Run) -> None:
    _http2_calls(run, True, "current")


@scenario(Purpose.PATTERN, Shape.GO)
def go_http1_tls(run: Run) -> None:
    """A request that dials is often given another's connection first."""
    tls = certificate(run)
    back = middle.go(run, [_slow_ledger(run)], host="back", tls=tls)
    run.load(middle.go(run, [http(back, tls=tls, http1=True)], toolchain="current"), rate=RATE)


@scenario(Purpose.PATTERN, Shape.GO)
def go_http_and_sql(run: Run) -> None:
    """Requests often wait for one of the few connections to the database."""
    database = stores.postgres(run) | {"pool": 2, "transaction": True}
    run.load(middle.go(run, [_slow_ledger(run)], [database], toolchain="current"), rate=RATE)


def _through_proxy(run: Run, address: str) -> None:
    wire.note_streams(run, address, FRONT)
    callee = {"client": "grpc", "address": address, "proxied": True}
    run.load(middle.go(run, [callee]), rate=RATE)


@on_streams
def grpc_through_haproxy(run: Run) -> None:
    back = _go_grpc(run, [_slow_ledger(run)])["address"]
    _through_proxy(run, proxies.haproxy(run, [back], server="proto h2", bind="proto h2"))


@on_streams
def grpc_through_nginx(run: Run) -> None:
    _through_proxy(run, proxies.nginx_grpc(run, _go_grpc(run, [_slow_ledger(run)])["address"]))


@on_streams
def haproxy_to_http2_tls(run: Run) -> None:
    back = middle.go(run, [_slow_ledger(run)], tls=certificate(run))
    run.load(proxies.haproxy(run, [back], server="ssl verify none alpn h2"), front=FRONT, rate=RATE)


@on_streams
def node_to_node_http2(run: Run) -> None:
    back = middle.node(
        run, [_slow_ledger(run, SLOW_RATE)], [stores.redis(run)], host="back", http2=True
    )
    run.load(middle.node(run, [http(back, http2=True)]), rate=SLOW_RATE, seconds=6)


@on_streams
def python_grpc_streams(run: Run) -> None:
    back = middle.grpc(run, [_slow_ledger(run, SLOW_RATE) | {"pool": 128}], workers=128)
    run.load(middle.python(run, [back]), rate=SLOW_RATE, seconds=6)


@on_streams
def java_grpc_streams(run: Run) -> None:
    back = middle.java(run, [stores.postgres(run)], main="GrpcService", pause_ms=PAUSE_MS)
    run.load(middle.go(run, [middle.grpc_backend(run, back)]), rate=RATE, seconds=6)


@on_streams
def node_to_jetty(run: Run) -> None:
    database = stores.postgres(run)
    back = middle.java(run, [database], main="JettyService", http2=True, pause_ms=PAUSE_MS)
    run.load(middle.node(run, [http(back, http2=True)]), rate=RATE, seconds=6)


@scenario(Purpose.PATTERN, Shape.SCHEDULER)
def java_virtual_threads(run: Run) -> None:
    service = middle.java(run, [stores.postgres(run)], virtual=True, pause_ms=PAUSE_MS)
    run.load(service, rate=RATE, seconds=6)


def _load_with_stalls(run: Run, service: str, pid: int) -> None:
    """The process stops now and then, so that calls pile up in its pipeline."""

    def stall() -> None:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.1)
        os.kill(pid, signal.SIGCONT)

    for seconds in 1, 2, 3:
        threading.Timer(seconds, stall).start()
    run.load(service, rate=RATE)


@on_streams
def node_pipelines_redis(run: Run) -> None:
    service = middle.node(run, [stores.redis(run)], pipelined=True)
    _load_with_stalls(run, service, run.pid("redis"))


@on_streams
def python_pipelines_redis(run: Run) -> None:
    service = middle.python(run, [stores.redis(run) | {"client": "pipeline"}])
    _load_with_stalls(run, service, run.pid("redis"))


@on_streams
def node_pipelines_postgres(run: Run) -> None:
    service = middle.node(run, [stores.postgres(run)], pipelined=True)
    time.sleep(0.3)  # Until the database has forked for its connection.
    _load_with_stalls(run, service, max(Process(run.pid("postgres")).children()))


@on_streams
def node_pipelines_http(run: Run) -> None:
    """The caller logs the ledger's hops, since only it knows how long they were open."""
    ledger = http(payments.host(run, "ledger-1", options={"truth": run.scratch}), host="ledger-1")
    _load_with_stalls(run, middle.node(run, [ledger], pipelined=True), run.pid("ledger-1"))
