"""Injected causes that `why` must name, and calm runs in which it must name none."""

import os
import signal
import socket
import threading
import time
from contextlib import ExitStack
from typing import Callable, Optional, Sequence

from lab.grade.truth import Json
from lab.rig.network import free_address, port_of
from lab.suite import machine, middle, payments, proxies, stores
from lab.suite.middle import http, trouble_file
from lab.suite.proxies import FRONT
from lab.suite.run import CALM_SECONDS, INCIDENT_SECONDS, Run
from lab.suite.scenario import Purpose, Shape, scenario
from lab.suite.services.python_backends import connect_database, split_address

blocking = scenario(Purpose.INCIDENT, Shape.BLOCKING)
proxied = scenario(Purpose.INCIDENT, Shape.PROXY)
in_go = scenario(Purpose.INCIDENT, Shape.GO)
on_streams = scenario(Purpose.INCIDENT, Shape.STREAMS)
scheduled = scenario(Purpose.INCIDENT, Shape.SCHEDULER)
BUSY_LOOP = ["cpu", "queue"]


def _one_of(run: Run, role: str) -> str:
    return f"{role}-{run.random.randint(1, 2)}"


def _payments(run: Run, role: str, everywhere: Json = {}, rate: int = 400, **flags: object) -> None:
    """The application injects the incident on one host of `role`, and logs it."""
    culprit: Json = {"incident_ms": run.random.randint(40, 90), **flags}
    run.load_through_incident(
        *payments.tiers(run, {**everywhere, _one_of(run, role): culprit}), rate=rate
    )


def inject(
    run: Run,
    peers: Sequence[str],
    truth: Json,
    step: Callable[[], object] = lambda: None,
    **load: object,
) -> None:
    """Under load, makes the trouble file and repeats `step` for the incident's length."""

    def trouble() -> None:
        start = time.time_ns()
        end = start + INCIDENT_SECONDS * 10**9
        trouble_file(run).touch()
        while time.time_ns() < end:
            step()
            time.sleep(0.25)
        run.note(
            {
                "type": "incident",
                "name": "injected",
                "from_ns": start,
                "to_ns": end,
                **truth,
            }
        )

    timer = threading.Timer(CALM_SECONDS, trouble)
    timer.start()
    run.load_through_incident(*peers, failures=False, **load)
    timer.join()


def in_service(host: str, **more: object) -> Json:
    return {
        "host": host,
        "tier": host,
        "kind": "lock",
        "holder": {"thread": "report"},
        **more,
    }


@proxied
def holder_on_disk(run: Run) -> None:
    _payments(run, "ledger", {"order": {"threads": 64}}, incident="hold")


@proxied
def holder_computes(run: Run) -> None:
    _payments(run, "order", incident="hold", holder_does="cpu")


@proxied
def holder_calls_another_tier(run: Run) -> None:
    audit = payments.host(run, "ledger-audit")
    _payments(run, "order", incident="hold", holder_does="call", holder_peer=audit)


@proxied
def lock_fills_pools_upstream(run: Run) -> None:
    hold = dict(incident="hold", holder_does="sleep", incident_ms=200, incident_every_ms=600)
    _payments(run, "ledger", {"order": {"threads": 4}}, 800, **hold)


@proxied
def lock_blocks_event_loops(run: Run) -> None:
    _payments(run, "gateway", incident="hold", holder_does="sleep")


@proxied
def read_write_lock(run: Run) -> None:
    _payments(run, "order", incident="hold", guard="rwlock", holder_does="sleep")


@proxied
def file_lock(run: Run) -> None:
    _payments(run, "ledger", incident="hold", guard="file", holder_does="sleep")


@proxied
def slow_syncs(run: Run) -> None:
    gateways, host = payments.tiers(run, {"ledger": {"sync_one_in": 5}}), _one_of(run, "ledger")
    limit = machine.disk_limiter(run, run.pid(host), 50)
    inject(run, gateways, {"host": host, "kind": "disk"}, limit)


@proxied
def slow_code_fills_pool(run: Run) -> None:
    _payments(run, "order", incident="sleep", incident_ms=30, incident_one_in=1, threads=8)


@proxied
def slow_computation(run: Run) -> None:
    _payments(run, "ledger", incident="cpu", incident_ms=20)


@blocking
def untraced_peer_slows(run: Run) -> None:
    slow = dict(incident="sleep", incident_ms=run.random.randint(20, 40))
    outside = payments.host(run, "ledger-1", options=slow, traced=False)
    inject(run, [payments.host(run, "order-1", [outside])], {"kind": "external"})


@proxied
def two_causes(run: Run) -> None:
    sleep = dict(incident="sleep", incident_ms=run.random.randint(15, 30), incident_one_in=1)
    hold = dict(incident="hold", holder_does="sleep", incident_ms=run.random.randint(50, 80))
    options: Json = {"order-1": {**sleep, "threads": 64}, "ledger-1": hold}
    run.load_through_incident(*payments.tiers(run, options, hosts=1))


@blocking
def hot_lock(run: Run) -> None:
    hot = dict(guard_times=64, guard_us=4, work_us=500, log_locks=True)
    rare = dict(incident="hold", holder_does="sleep", incident_ms=40, incident_every_ms=500)
    options: Json = {"order": {"threads": 32, **hot, **rare}}
    run.load_through_incident(*payments.tiers(run, options, ["ledger", "order"], 1), rate=1150)


@blocking
def lock_never_released(run: Run) -> None:
    hold = dict(incident="hold", holder_does="sleep", incident_ms=3_600_000)
    orders = payments.tiers(run, {_one_of(run, "ledger"): hold}, ["ledger", "order"])
    run.load_through_incident(*orders, failures=True, rate=100, patience=0)


@blocking
def holder_preempted(run: Run) -> None:
    """The holder computes for a moment, on a CPU that a neighbour takes for long."""
    hold = dict(incident="hold", holder_does="cpu", incident_ms=6, incident_every_ms=4)
    orders = payments.tiers(run, {"ledger-1": hold}, ["ledger", "order"])
    holder = [tid for tid, name in run.threads("ledger-1").items() if name == "compactor"]
    machine.start_neighbour(run, holder, lambda: True, 0.08)
    run.load_through_incident(*orders)


@blocking
def full_worker_pool(run: Run) -> None:
    orders = payments.tiers(run, {"order": {"threads": 2, "work_us": 2000}}, ["ledger", "order"])
    busy = run.random.randrange(2)
    names = (f"burst-{number}" for number in range(1000))
    truth = {"host": f"order-{busy + 1}", "tier": "order", "kind": "queue"}

    def burst() -> None:
        run.start_load([orders[busy]], next(names), rate=5000, seconds=0.01).wait()

    inject(run, orders, truth, burst, rate=200)


@proxied
def neighbour_takes_the_cpu(run: Run) -> None:
    gateways, host = payments.tiers(run), _one_of(run, "order")
    active = trouble_file(run).exists
    pid = machine.start_neighbour(run, list(run.threads(host)), active, 0.06)
    inject(run, gateways, {"host": host, "kind": "runqueue", "holder": {"pid": pid}})


@proxied
def cgroup_throttling(run: Run) -> None:
    gateways, host = payments.tiers(run, {"order": {"work_us": 1000}}), _one_of(run, "order")
    limit = machine.cpu_limiter(run, run.pid(host), 22_000)
    inject(run, gateways, {"host": host, "kind": "throttled"}, limit)


def _bad_network(run: Run, delay: Callable[[], Optional[float]]) -> None:
    machine.start_mirror(run, lambda: delay() if trouble_file(run).exists() else 0)
    port = port_of(free_address())
    payments.host(run, "ledger-1", options={"listen": f"0.0.0.0:{port}"})
    ledgers = f"{machine.MIRROR}:{port}", payments.host(run, "ledger-2")
    order = payments.host(run, "order-1", ledgers, {"threads": 64})
    truth = {"host": ["order-1", "ledger-1"], "kind": "network"}
    inject(run, [payments.host(run, "gateway-1", [order])], truth, rate=300)


@proxied
def network_delay(run: Run) -> None:
    delay = run.random.uniform(0.004, 0.010)
    _bad_network(run, lambda: delay)


@proxied
def packet_loss(run: Run) -> None:
    _bad_network(run, lambda: None if run.random.random() < 0.01 else 0)


@proxied
def process_stopped(run: Run) -> None:
    gateways, host = payments.tiers(run), _one_of(run, "ledger")

    def pause() -> None:
        os.kill(run.pid(host), signal.SIGSTOP)
        time.sleep(0.08)
        os.kill(run.pid(host), signal.SIGCONT)

    inject(run, gateways, {"host": host}, pause)


@proxied
def sparse_traffic(run: Run) -> None:
    hold = dict(incident="hold", holder_does="sleep", incident_ms=200, incident_every_ms=200)
    _payments(run, "ledger", {}, 25, **hold)


@proxied
def small_rise(run: Run) -> None:
    _payments(run, "ledger", incident="sleep", incident_ms=8, incident_one_in=2)


@proxied
def slow_queries(run: Run) -> None:
    database = stores.postgres(run) | {"slow_while": str(trouble_file(run))}
    front = proxies.nginx(run, [middle.gunicorn(run, "gthread", [database])])
    inject(run, [front], {"host": "postgres", "kind": "sleep"}, front=FRONT)


@proxied
def listen_queue_backs_up(run: Run) -> None:
    service = middle.python(run, [stores.redis(run)], model="prefork", workers=1, trouble="request")
    front = proxies.nginx(run, [service], keep_alive=False)
    inject(run, [front], {"host": "python", "kind": ["sleep", "queue"]}, front=FRONT)


@blocking
def lock_behind_futures(run: Run) -> None:
    run.load_through_incident(
        middle.python(run, [ledger_with_lock_incident(run)], hand_to="threads")
    )


def _row_lock(
    run: Run, database: Json, holder_query: str, holder_field: str, pool: int = 16
) -> None:
    """A session of a batch job updates the most popular accounts and dawdles before it commits."""
    cursor = run.enter_context(connect_database(database).cursor())
    cursor.execute(holder_query)
    holder = {holder_field: cursor.fetchone()[0]}
    seconds = run.random.uniform(0.05, 0.09)

    def hold() -> None:
        cursor.execute("begin")
        cursor.execute("update accounts set balance = 0 where id = 0")
        time.sleep(seconds)
        cursor.execute("commit")

    front = proxies.nginx(run, [middle.python(run, [database | {"pool": pool}])])
    truth = {"host": database["host"], "kind": "lock", "holder": holder}
    inject(run, [front], truth, hold, front=FRONT, zipf=1.3)


@proxied
def postgres_row_lock(run: Run) -> None:
    _row_lock(run, stores.postgres(run), "select pg_backend_pid()", "pid")


@proxied
def mariadb_row_lock(run: Run) -> None:
    query = "select tid from information_schema.processlist where id = connection_id()"
    _row_lock(run, stores.mariadb(run), query, "tid")


@proxied
def row_lock_fills_a_pool(run: Run) -> None:
    """Most slow requests never meet the lock. They wait for a connection of those that do."""
    _row_lock(run, stores.postgres(run), "select pg_backend_pid()", "pid", pool=3)


def slow_redis(run: Run, cache: Json, service: str) -> None:
    client = run.enter_context(socket.create_connection(split_address(cache["address"])))
    command = f'EVAL "for i = 1, {run.random.randint(8, 14)}e6 do end" 0\r\n'.encode()

    def run_script() -> None:
        client.sendall(command)
        client.recv(64)

    front = proxies.haproxy(run, [service])
    inject(run, [front], {"host": "redis", "kind": BUSY_LOOP}, run_script, front=FRONT)


@proxied
def redis_slow_command(run: Run) -> None:
    cache = stores.redis(run)
    slow_redis(run, cache, middle.python(run, [cache]))


@blocking
def python_interpreter_lock(run: Run) -> None:
    inject(
        run,
        [middle.python(run, [stores.redis(run)], trouble="gil")],
        in_service("python"),
    )


@proxied
def python_lock(run: Run) -> None:
    front = proxies.nginx(run, [middle.python(run, [stores.redis(run)], trouble="lock")], 1, False)
    inject(run, [front], in_service("python"), front=FRONT)


@blocking
def python_lock_with_few_waiters(run: Run) -> None:
    service = middle.python(run, [stores.redis(run)], trouble="lock")
    inject(run, [service], in_service("python"), rate=30)


@blocking
def python_request_holds_lock(run: Run) -> None:
    service = middle.python(run, [stores.redis(run)], trouble="request")
    inject(run, [service], {"host": "python", "kind": "lock"})


@blocking
def python_connections_exhausted(run: Run) -> None:
    service = middle.python(run, [stores.postgres(run) | {"pool": 4}], trouble="connections")
    inject(run, [service], in_service("python", kind="wait"))


JAVA_PAUSE = in_service(
    "java", kind="wait", holder={"thread": ["VM Thread", "GC Thread#0", "GC Thread#1"]}
)


def java_trouble(run: Run, trouble: str, truth: Json, main: str = "Service") -> None:
    service = middle.java(run, [stores.postgres(run)], main=main, workers=16, trouble=trouble)
    run.start_load([service], "warm-up", rate=1000, seconds=2).wait()
    inject(run, [service], truth)


@blocking
def java_monitor(run: Run) -> None:
    java_trouble(run, "monitor", in_service("java"))


@blocking
def java_reentrant_lock(run: Run) -> None:
    java_trouble(run, "lock", in_service("java"))


@blocking
def java_connections_exhausted(run: Run) -> None:
    java_trouble(run, "connections", in_service("java", kind="wait"))


@blocking
def java_collection_pause(run: Run) -> None:
    java_trouble(run, "gc", JAVA_PAUSE)


@scenario(Purpose.INCIDENT, Shape.NODE)
def node_blocked_loop(run: Run) -> None:
    front = proxies.nginx(run, [middle.node(run, [stores.redis(run)], trouble="block")])
    inject(run, [front], {"host": "node", "kind": BUSY_LOOP}, front=FRONT)


def ledger_with_lock_incident(run: Run) -> Json:
    hold = dict(incident="hold", holder_does="sleep")
    return http(payments.host(run, "ledger-1", options=hold))


@in_go
def lock_behind_go(run: Run) -> None:
    stage = [ledger_with_lock_incident(run), http(payments.host(run, "ledger-2"))]
    run.load_through_incident(middle.go(run, stage))


@in_go
def go_mutex(run: Run) -> None:
    service = middle.go(run, [http(payments.host(run, "ledger-1"))], trouble="mutex")
    inject(run, [service], {"host": "go", "kind": "lock"})


@in_go
def go_connections_exhausted(run: Run) -> None:
    """Queries that wait for a table take all of database/sql's connections."""
    database = stores.postgres(run) | {"pool": 4}
    cursor = run.enter_context(connect_database(database).cursor())

    def lock_table() -> None:
        cursor.execute("begin; lock accounts; select pg_sleep(0.07); commit")

    inject(run, [middle.go(run, [database])], {"host": "postgres"}, lock_table)


@in_go
def go_throttled(run: Run) -> None:
    service = middle.go(run, [http(payments.host(run, "ledger-1"))], toolchain="current")
    limit = machine.cpu_limiter(run, run.pid("go"), 10_000)
    inject(run, [service], {"host": "go", "kind": "throttled"}, limit)


@in_go
def go_read_write_mutex(run: Run) -> None:
    ledger = http(payments.host(run, "ledger-1"))
    service = middle.go(run, [ledger], trouble="rwmutex", toolchain="current")
    inject(run, [service], {"host": "go", "kind": "lock"})


@on_streams
def lock_behind_http2(run: Run) -> None:
    back = middle.node(run, [ledger_with_lock_incident(run)], http2=True)
    # Or else HAProxy corks most requests for 200 ms, and the lock makes no rise.
    front = proxies.haproxy(run, [back], server="proto h2", more=["option http-no-delay"])
    run.load_through_incident(front, front=FRONT)


@on_streams
def slow_redis_pipelined(run: Run) -> None:
    cache = stores.redis(run)
    slow_redis(run, cache, middle.node(run, [cache], pipelined=True))


@scheduled
def slow_uring_server(run: Run) -> None:
    service = middle.python(run, [middle.uring_cache(run)])
    inject(run, [service], {"host": "uring"})


@scenario(Purpose.CALM, Shape.PROXY, runs=5)
def calm_payments(run: Run) -> None:
    decoys = {role: {"decoys": 3} for role in ("gateway", "order", "ledger")}
    run.load_through_incident(*payments.tiers(run, decoys), rate=run.random.randint(200, 800))


@scenario(Purpose.CALM, Shape.PROXY, runs=2)
def calm_real_servers(run: Run) -> None:
    ledger = payments.host(run, "ledger-1", options={"decoys": 3})
    back = middle.python(run, [stores.redis(run)], [http(ledger)])
    run.load_through_incident(proxies.nginx(run, [back]), front=FRONT, rate=300)


@scenario(Purpose.CALM, Shape.PROXY)
def calm_one_way_messages(run: Run) -> None:
    """Clients send two servers what needs no reply, and hang up seconds later."""
    cache = stores.redis(run)
    front = proxies.nginx(run, [middle.python(run, [cache])])

    def send() -> None:
        with ExitStack() as clients:
            for address, message in [
                (front, b"\r\n"),
                (cache["address"], b"CLIENT REPLY OFF\r\n"),
            ] * 20:
                clients.enter_context(socket.create_connection(split_address(address))).send(
                    message
                )
                time.sleep(0.01)
            time.sleep(INCIDENT_SECONDS / 2)

    timer = threading.Timer(CALM_SECONDS, send)
    timer.start()
    run.load_through_incident(front, front=FRONT, rate=300)
    timer.join()
