"""More of Debian's servers, each with an incident in it or behind it."""

import os
import signal
import socket
import time
from typing import Any, Callable

from lab.grade.truth import Json
from lab.suite import machine, middle, payments, proxies, stores
from lab.suite.incidents import JAVA_PAUSE, blocking, in_service, inject, java_trouble
from lab.suite.incidents import ledger_with_lock_incident, proxied, slow_redis
from lab.suite.incidents import in_go, on_streams, scheduled
from lab.suite.middle import http, trouble_file
from lab.suite.patterns import certificate
from lab.suite.proxies import FRONT
from lab.suite.run import CALM_SECONDS, Run
from lab.suite.scenario import Purpose, Shape, scenario
from lab.suite.services.python_backends import connect_database, split_address

on_loop = scenario(Purpose.INCIDENT, Shape.NODE)


def _lock_behind(run: Run, proxy: Callable[[Run, str], str]) -> None:
    run.load_through_incident(proxy(run, ledger_with_lock_incident(run)["address"]), front=FRONT)


@proxied
def lock_behind_lighttpd(run: Run) -> None:
    _lock_behind(run, proxies.lighttpd)


@proxied
def lock_behind_squid(run: Run) -> None:
    _lock_behind(run, proxies.squid)


@proxied
def lock_behind_h2o(run: Run) -> None:
    _lock_behind(run, proxies.h2o)


@in_go
def lock_behind_caddy(run: Run) -> None:
    _lock_behind(run, proxies.caddy)


@scheduled
def lock_behind_tokio(run: Run) -> None:
    run.load_through_incident(middle.tokio(run, ledger_with_lock_incident(run), 4))


@proxied
def slow_queries_behind_uwsgi(run: Run) -> None:
    database = stores.postgres(run) | {"slow_while": str(trouble_file(run))}
    front = proxies.nginx(run, [middle.uwsgi(run, [database], threads=2)], keep_alive=False)
    inject(run, [front], {"host": "postgres", "kind": "sleep"}, front=FRONT)


@proxied
def lock_behind_uwsgi(run: Run) -> None:
    service = middle.uwsgi(run, [ledger_with_lock_incident(run)], threads=1)
    run.load_through_incident(proxies.nginx(run, [service], keep_alive=False), front=FRONT)


@blocking
def waitress_lock(run: Run) -> None:
    service = middle.wsgi(run, "waitress", [stores.redis(run)], trouble="lock")
    inject(run, [service], in_service("python"))


@blocking
def lock_behind_waitress(run: Run) -> None:
    run.load_through_incident(middle.wsgi(run, "waitress", [ledger_with_lock_incident(run)]))


@blocking
def cheroot_interpreter_lock(run: Run) -> None:
    service = middle.wsgi(run, "cheroot.wsgi", [stores.redis(run)], trouble="gil")
    inject(run, [service], in_service("python"))


@on_loop
def lock_behind_uvicorn(run: Run) -> None:
    run.load_through_incident(middle.wsgi(run, "uvicorn", [ledger_with_lock_incident(run)]))


@on_loop
def uvicorn_lock(run: Run) -> None:
    service = middle.wsgi(run, "uvicorn", [stores.redis(run)], trouble="lock")
    inject(run, [service], in_service("python"))


@blocking
def tomcat_monitor(run: Run) -> None:
    java_trouble(run, "monitor", in_service("java"), "TomcatService")


@blocking
def tomcat_collection_pause(run: Run) -> None:
    java_trouble(run, "gc", JAVA_PAUSE, "TomcatService")


@blocking
def jetty_connections_exhausted(run: Run) -> None:
    java_trouble(run, "connections", in_service("java", kind="wait"), "JettyService")


@blocking
def jetty_reentrant_lock(run: Run) -> None:
    java_trouble(run, "lock", in_service("java"), "JettyService")


def _puma(run: Run, trouble: str) -> None:
    service = middle.puma(run, [http(payments.host(run, "ledger-1"))], workers=128, trouble=trouble)
    inject(run, [service], in_service("ruby"))


@blocking
def puma_mutex(run: Run) -> None:
    _puma(run, "lock")


@blocking
def puma_interpreter_lock(run: Run) -> None:
    _puma(run, "gil")


@blocking
def lock_behind_puma(run: Run) -> None:
    run.load_through_incident(middle.puma(run, [ledger_with_lock_incident(run)], workers=128))


@blocking
def puma_workers_linger(run: Run) -> None:
    """A worker waits 200 ms for more on its connection, so idle clients fill a small pool."""
    service = middle.puma(run, [http(payments.host(run, "ledger-1"))], workers=12, trouble="")
    names = (f"burst-{number}" for number in range(1000))

    def burst() -> None:
        run.start_load([service], next(names), rate=5000, seconds=0.01).wait()

    inject(run, [service], {"host": "ruby", "kind": "queue"}, burst)


@blocking
def lock_behind_apache_prefork(run: Run) -> None:
    service = middle.apache_prefork(run, [ledger_with_lock_incident(run)])
    time.sleep(3)  # It listens before its children have loaded Python.
    run.load_through_incident(service)


def _sessions(run: Run, database: Json, count: int) -> list[Any]:
    return [run.enter_context(connect_database(database).cursor()) for _ in range(count)]


def _dawdle(run: Run, cursors: list[Any], first: str, last: str) -> None:
    for cursor in cursors:
        cursor.execute(first)
    time.sleep(run.random.uniform(0.05, 0.09))
    for cursor in cursors:
        cursor.execute(last)


def _table_lock(run: Run, database: Json, first: str, last: str) -> None:
    cursors, service = _sessions(run, database, 1), middle.python(run, [database | {"pool": 16}])
    truth = {"host": database["host"], "kind": ["lock", "wait"]}
    inject(run, [service], truth, lambda: _dawdle(run, cursors, first, last))


@blocking
def postgres_table_lock(run: Run) -> None:
    _table_lock(run, stores.postgres(run), "begin; lock accounts", "commit")


@blocking
def mariadb_table_lock(run: Run) -> None:
    _table_lock(run, stores.mariadb(run), "lock tables accounts write", "unlock tables")


@proxied
def pgbouncer_pool_exhausted(run: Run) -> None:
    pooler = stores.pgbouncer(run, stores.postgres(run), 4)
    cursors, service = _sessions(run, pooler, 4), middle.python(run, [pooler | {"pool": 32}])
    truth = {"host": "pgbouncer", "kind": ["queue", "wait"]}
    inject(run, [service], truth, lambda: _dawdle(run, cursors, "begin", "commit"))


@proxied
def table_lock_behind_pgbouncer(run: Run) -> None:
    database = stores.postgres(run)
    cursors, pooler = _sessions(run, database, 1), stores.pgbouncer(run, database, 4)
    service = middle.python(run, [pooler | {"pool": 32}])
    truth = {"host": "postgres", "kind": "lock"}
    inject(run, [service], truth, lambda: _dawdle(run, cursors, "begin; lock accounts", "commit"))


@proxied
def redis_pauses_its_clients(run: Run) -> None:
    cache = stores.redis(run)
    client = run.enter_context(socket.create_connection(split_address(cache["address"])))

    def pause() -> None:
        client.sendall(b"CLIENT PAUSE 60 WRITE\r\n")
        client.recv(64)

    inject(run, [middle.python(run, [cache])], {"host": "redis"}, pause)


def _chore(run: Run, chore: str, kind: object) -> None:
    service = middle.python(run, [stores.redis(run)], chore=chore)
    inject(run, [service], {"host": "python", "kind": kind})


@blocking
def log_pipe_backs_up(run: Run) -> None:
    _chore(run, "log", "ipc")


@blocking
def slow_name_server(run: Run) -> None:
    _chore(run, "lookup", ["network", "external"])


@blocking
def sqlite_is_busy(run: Run) -> None:
    _chore(run, "sqlite", "lock")


@blocking
def pages_come_from_disk(run: Run) -> None:
    service = middle.python(run, [stores.redis(run)], chore="pages")
    limit = machine.disk_limiter(run, run.pid("python"), 30, "read")
    inject(run, [service], {"host": "python", "kind": "disk"}, limit)


@scheduled
def lock_behind_erlang(run: Run) -> None:
    run.load_through_incident(middle.erlang(run, ledger_with_lock_incident(run)))


def _lock_behind_client(run: Run, client: str) -> None:
    hold = dict(incident="hold", holder_does="sleep", incident_after=2 + CALM_SECONDS)
    back = http(payments.host(run, "ledger-1", options=hold))
    service = middle.java(run, [back], main="ClientService", client=client)
    run.start_load([service], "warm-up", rate=1000, seconds=2).wait()
    run.load_through_incident(service)


@scheduled
def lock_behind_jdk_client(run: Run) -> None:
    _lock_behind_client(run, "send")


@scheduled
def lock_behind_jdk_client_futures(run: Run) -> None:
    _lock_behind_client(run, "sendAsync")


@scheduled
def lock_behind_netty_client(run: Run) -> None:
    _lock_behind_client(run, "netty")


@scheduled
def lock_behind_a_clients_loop(run: Run) -> None:
    back = ledger_with_lock_incident(run) | {"client": "loop"}
    run.load_through_incident(middle.python(run, [back]))


@on_streams
def slow_redis_behind_a_reader_thread(run: Run) -> None:
    cache = stores.redis(run)
    slow_redis(run, cache, middle.python(run, [cache | {"client": "pipeline"}]))


@on_streams
def lock_behind_grpc(run: Run) -> None:
    back = middle.grpc(run, [ledger_with_lock_incident(run) | {"pool": 32}])
    run.load_through_incident(middle.python(run, [back]), rate=300)


@on_streams
def grpc_lock(run: Run) -> None:
    back = middle.grpc(run, [stores.redis(run)], trouble="lock")
    inject(run, [middle.python(run, [back])], in_service("grpc"), rate=300)


def _behind_java_grpc(run: Run, database: Json, **settings: object) -> str:
    back = middle.java(run, [database], main="GrpcService", **settings)
    front = middle.python(run, [middle.grpc_backend(run, back)])
    run.start_load([front], "warm-up", rate=300, seconds=3).wait()
    return front


@on_streams
def java_grpc_monitor(run: Run) -> None:
    front = _behind_java_grpc(run, stores.postgres(run), trouble="monitor")
    inject(run, [front], in_service("java"), rate=300)


@on_streams
def collection_pause_behind_http2(run: Run) -> None:
    """The servers are cold when the load begins, and so start with a backlog."""
    options: Json = dict(main="JettyService", http2=True, trouble="gc")
    back = middle.java(run, [stores.postgres(run)], **options)
    inject(run, [middle.node(run, [http(back, http2=True)])], JAVA_PAUSE)


@on_streams
def table_lock_behind_java_grpc(run: Run) -> None:
    database = stores.postgres(run)
    cursors, front = _sessions(run, database, 1), _behind_java_grpc(run, database | {"pool": 32})
    truth = {"host": "postgres", "kind": "lock"}
    inject(
        run,
        [front],
        truth,
        lambda: _dawdle(run, cursors, "begin; lock accounts", "commit"),
        rate=300,
    )


@in_go
def lock_behind_gos_http2(run: Run) -> None:
    back = middle.go(run, [ledger_with_lock_incident(run)], tls=certificate(run))
    front = proxies.haproxy(run, [back], server="ssl verify none alpn h2")
    run.load_through_incident(front, front=FRONT)


@proxied
def lock_behind_stunnel(run: Run) -> None:
    service = middle.python(run, [stores.redis(run)], tls=certificate(run), trouble="lock")
    inject(run, [proxies.stunnel(run, service)], in_service("python"), front=FRONT)


@blocking
def postgres_commits_slowly(run: Run) -> None:
    database = stores.postgres(run, syncs=True)
    limit = machine.disk_limiter(run, run.pid("postgres"), 100)
    service = middle.python(run, [database | {"pool": 16}])
    inject(run, [service], {"host": "postgres", "kind": "disk"}, limit, rate=200)


@blocking
def tomcat_throttled(run: Run) -> None:
    service = middle.java(run, [stores.postgres(run)], main="TomcatService", workers=16)
    run.start_load([service], "warm-up", rate=3000, seconds=4).wait()
    limit = machine.cpu_limiter(run, run.pid("java"), 8_000)
    inject(run, [service], {"host": "java", "kind": "throttled"}, limit)


@proxied
def nginx_log_backs_up(run: Run) -> None:
    """Its access log is a pipe, whose untraced reader stalls."""
    os.mkfifo(run.scratch / "pipe")
    reader = run.spawn("shipper", ["dd", f"if={run.scratch}/pipe", "of=/dev/null"])
    front = proxies.nginx(run, [payments.host(run, "ledger-1")], log="pipe")

    def stall() -> None:
        reader.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        reader.send_signal(signal.SIGCONT)

    inject(run, [front], {"host": FRONT, "kind": ["ipc", "queue"]}, stall, front=FRONT, rate=1000)


@proxied
def listen_queue_overflows(run: Run) -> None:
    """The kernel drops a connection's first packet, which is sent again a second later."""
    cache = stores.redis(run)
    service = middle.python(run, [cache], model="prefork", workers=1, trouble="request", backlog=16)
    front = proxies.nginx(run, [service], keep_alive=False)
    inject(run, [front], {"host": "python", "kind": ["network", "queue", "sleep"]}, front=FRONT)


@blocking
def many_more_queries(run: Run) -> None:
    slow = dict(work_us=1000)
    back = http(payments.host(run, "ledger-1", options=slow))
    inject(
        run,
        [middle.python(run, [back], trouble="chatter")],
        {"tier": "python", "calls_to": "ledger"},
    )


@proxied
def redis_saves(run: Run) -> None:
    cache = stores.redis(run)
    client = run.enter_context(socket.create_connection(split_address(cache["address"])))

    def command(text: str) -> None:
        client.sendall(f"{text}\r\n".encode())
        client.recv(64)

    command("EVAL \"for i = 1, 1e6 do redis.call('set', i, i) end\" 0")
    inject(run, [middle.python(run, [cache])], {"host": "redis"}, lambda: command("SAVE"))


@scenario(Purpose.CALM, Shape.PROXY)
def calm_tomcat(run: Run) -> None:
    service = middle.java(run, [stores.postgres(run)], main="TomcatService", workers=16)
    run.load_through_incident(proxies.lighttpd(run, service), front=FRONT)


@scenario(Purpose.CALM, Shape.PROXY)
def calm_puma(run: Run) -> None:
    back = http(payments.host(run, "ledger-1", options={"decoys": 3}))
    run.load_through_incident(proxies.h2o(run, middle.puma(run, [back], workers=128)), front=FRONT)


@scenario(Purpose.CALM, Shape.STREAMS)
def calm_grpc(run: Run) -> None:
    back = middle.grpc(run, [http(payments.host(run, "ledger-1", options={"decoys": 3}))])
    run.load_through_incident(middle.python(run, [back]), rate=300)
