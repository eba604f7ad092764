"""Ways in which servers are built and connected. No incident is injected."""

import subprocess
import time

from lab.rig.namespaces import enter_new_network
from lab.rig.network import free_address, port_of
from lab.suite import machine, middle, payments, proxies, stores
from lab.suite.middle import http, trouble_file
from lab.suite.proxies import FRONT
from lab.suite.run import Run
from lab.suite.scenario import Purpose, Shape, scenario

blocking = scenario(Purpose.PATTERN, Shape.BLOCKING)
proxied = scenario(Purpose.PATTERN, Shape.PROXY)
on_node = scenario(Purpose.PATTERN, Shape.NODE)
in_go = scenario(Purpose.PATTERN, Shape.GO)
on_streams = scenario(Purpose.PATTERN, Shape.STREAMS)
scheduled = scenario(Purpose.PATTERN, Shape.SCHEDULER)
BACK_TIERS = "ledger", "order"


def _pool(run: Run, rate: int, **order: object) -> None:
    run.load(*payments.tiers(run, {"order": order}, BACK_TIERS), rate=rate)


def _ledgers(run: Run, **options: object) -> list[str]:
    """Slow enough, and unevenly so, for replies to overtake each other."""
    uneven = dict(incident="sleep", incident_ms=3, incident_one_in=3, incident_after=0)
    settings: payments.Options = {**uneven, "incident_for": 600, **options}
    return payments.tiers(run, {"ledger": settings}, ["ledger"])


def certificate(run: Run) -> str:
    path = run.scratch / "lab.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=lab -days 1".split()
    subprocess.run([*request, "-keyout", path, "-out", path], check=True, capture_output=True)
    return str(path)


@blocking
def pool_idle(run: Run) -> None:
    _pool(run, 500)


@blocking
def pool_saturated(run: Run) -> None:
    _pool(run, 1850, threads=2, work_us=1500)


@blocking
def pool_by_pipe(run: Run) -> None:
    _pool(run, 1850, threads=2, work_us=1500, feed="pipe")


@blocking
def pool_hands_back(run: Run) -> None:
    _pool(run, 1000, hand_back=True)


@blocking
def pool_hands_back_saturated(run: Run) -> None:
    _pool(run, 1850, threads=2, work_us=1500, hand_back=True)


@blocking
def python_threads(run: Run) -> None:
    stages = [stores.redis(run)], [stores.memcached(run)]
    run.load(middle.python(run, *stages))


@blocking
def python_pool_transactions(run: Run) -> None:
    run.load(middle.python(run, [stores.postgres(run) | {"transaction": True}], model="pool"))


@blocking
def python_prefork_mariadb(run: Run) -> None:
    run.load(middle.python(run, [stores.mariadb(run) | {"transaction": True}], model="prefork"))


@blocking
def python_fan_out(run: Run) -> None:
    run.load(middle.python(run, [stores.redis(run), *map(http, _ledgers(run))]), rate=300)


@blocking
def server_speaks_first(run: Run) -> None:
    run.load(middle.python(run, [stores.mariadb(run) | {"reconnect": True}]), rate=150)


@blocking
def commands_with_no_reply(run: Run) -> None:
    run.load(middle.python(run, [stores.mariadb(run) | {"closes": True, "pool": 2}]))


@blocking
def process_per_connection(run: Run) -> None:
    database = stores.postgres(run) | {"reconnect": True}
    run.load(middle.python(run, [database], model="fork"), rate=80)


@blocking
def exec_per_request(run: Run) -> None:
    run.load(middle.python(run, [stores.redis(run)], child="cat"), rate=150)


@blocking
def child_makes_the_call(run: Run) -> None:
    device = f"/dev/tcp/{_ledgers(run)[0].replace(':', '/')}"
    run.load(middle.python(run, child=f"exec 3<>{device}; cat >&3; head -n 4 <&3"), rate=100)


def _handed_over(run: Run, hand_to: str, rate: int = 400, workers: int = 4) -> None:
    stages = [stores.redis(run)], [http(_ledgers(run)[0])]
    run.load(middle.python(run, *stages, hand_to=hand_to, workers=workers), rate=rate)


@blocking
def futures(run: Run) -> None:
    _handed_over(run, "threads")


@blocking
def futures_saturated(run: Run) -> None:
    _handed_over(run, "threads", 900, workers=2)


@blocking
def workers_behind_pipes(run: Run) -> None:
    _handed_over(run, "pipes")


@blocking
def workers_behind_socketpairs(run: Run) -> None:
    _handed_over(run, "socketpairs")


@blocking
def process_pool(run: Run) -> None:
    _handed_over(run, "process_pool")


@blocking
def reused_pids_and_descriptors(run: Run) -> None:
    cache = stores.redis(run) | {"reconnect": True}
    back = middle.python(run, [cache], host="python-2", model="fork")
    front = middle.python(run, [http(back, reconnect=True)], host="python-1")
    machine.reuse_pids(run)
    run.load(front, rate=150)


@blocking
def one_request_then_silence(run: Run) -> None:
    run.load(middle.python(run, [stores.redis(run)]), rate=1, seconds=0.001)
    time.sleep(3)


def _python_chain(run: Run, rate: int = 300, **back: object) -> None:
    address = middle.python(run, [stores.redis(run)], host="python-2", **back)
    callee = http(address, tls=back.get("tls"))
    run.load(middle.python(run, [callee], host="python-1"), rate=rate)


@blocking
def reply_pauses(run: Run) -> None:
    _python_chain(run, reply="pause")


@blocking
def peeked_requests(run: Run) -> None:
    _python_chain(run, reply="peek")


@blocking
def large_replies(run: Run) -> None:
    _python_chain(run, 100, reply="large")


@blocking
def sendfile_replies(run: Run) -> None:
    _python_chain(run, 100, reply="sendfile")


@blocking
def sequence_wrap(run: Run) -> None:
    """Over 4 GiB pass through one connection."""
    back = middle.python(run, [stores.redis(run)], host="python-2", reply="sendfile", size=1 << 24)
    front = middle.python(run, [http(back, pool=1)], host="python-1")
    run.load(front, rate=40, seconds=8, patience=60)


@blocking
def background_calls(run: Run) -> None:
    """A thread that serves no request keeps polling the cache, through the requests' own pool."""
    trouble_file(run).touch()
    run.load(middle.python(run, [stores.redis(run)], trouble="poll"))


def _call_after_reply(run: Run, model: str) -> None:
    stage, afterwards = [stores.redis(run)], [stores.memcached(run)]
    run.load(
        middle.python(run, stage, model=model, workers=2, afterwards=afterwards),
        rate=800,
    )


@blocking
def call_after_reply(run: Run) -> None:
    _call_after_reply(run, "thread")


@blocking
def call_after_reply_in_pool(run: Run) -> None:
    _call_after_reply(run, "pool")


@blocking
def tls_kept_alive(run: Run) -> None:
    _python_chain(run, tls=certificate(run))


@blocking
def timeout_and_retry(run: Run) -> None:
    ledger = _ledgers(run, incident_ms=60, incident_one_in=20)[0]
    run.load(middle.python(run, [http(ledger, reconnect=True, timeout_ms=25)]), rate=200)
    time.sleep(0.2)


@blocking
def untraced_peer(run: Run) -> None:
    outside = payments.host(run, "ledger-1", traced=False)
    run.load(middle.python(run, [http(outside)], [stores.redis(run)]))


@blocking
def two_processes_on_a_host(run: Run) -> None:
    run.load(payments.order_beside_ledger(run))


@blocking
def ipv4_mapped(run: Run) -> None:
    port = port_of(free_address())
    middle.python(run, [stores.redis(run)], host="python-2", listen=f"[::]:{port}")
    callers = [http(f"127.0.0.1:{port}")], [http(f"[::1]:{port}")]
    run.load(middle.python(run, *callers, host="python-1"), rate=300)


@blocking
def address_translation(run: Run) -> None:
    ledgers = [machine.behind_nat(address) for address in _ledgers(run)]
    run.load(payments.host(run, "order-1", ledgers))


def across_a_firewall(run: Run) -> None:
    with machine.behind_firewall(run) as address:
        ledger = payments.host(run, "ledger-1", options={"listen": f"{address}:7001"})
    run.load(payments.host(run, "order-1", [ledger]), rate=200)


@blocking
def rewritten_sequence_numbers(run: Run) -> None:
    run.collector_flags = [f"--behind-firewall={machine.FIREWALLED}"]
    across_a_firewall(run)


@blocking
def equal_addresses_in_two_namespaces(run: Run) -> None:
    """Two pairs of hosts have connections with the same addresses and ports, at the same time."""
    loads = []
    for number in 1, 2:
        enter_new_network()
        ledger = payments.host(run, f"ledger-{number}", options={"listen": "127.0.0.1:7001"})
        with machine.client_ports(7100, 8):
            service = middle.python(
                run, [http(ledger)], host=f"python-{number}", listen="127.0.0.1:7002"
            )
        loads.append(run.start_load([service], f"load-{number}", rate=200, seconds=8 - 2 * number))
    if any([load.wait() for load in loads]):
        raise RuntimeError("requests failed")


@blocking
def bystander_takes_the_interrupts(run: Run) -> None:
    """The timers that end the service's waits interrupt a traced process that spins."""
    ledger = _ledgers(run, incident_ms=60, incident_one_in=20)[0]
    callee = http(ledger, reconnect=True, timeout_ms=25)
    run.load(middle.python(run, [callee], bystander=True), rate=100)
    time.sleep(0.2)


@blocking
def connections_older_than_the_collector(run: Run) -> None:
    run.load(payments.traced_late(run))


@blocking
def request_in_parts(run: Run) -> None:
    back = middle.python(run, [stores.redis(run)], host="python-2")
    run.load(middle.python(run, [http(back, in_parts=True)], host="python-1"), rate=300)


@blocking
def connection_per_call(run: Run) -> None:
    back = middle.python(run, [http(_ledgers(run)[0], reconnect=True)], host="python-2")
    run.load(middle.python(run, [http(back, reconnect=True)], host="python-1"), rate=300)


@blocking
def traced_load_generator(run: Run) -> None:
    run.load(*payments.tiers(run, roles=BACK_TIERS), traced=True)


@blocking
def python_threads_saturated(run: Run) -> None:
    service = middle.python(run, [stores.redis(run)], [http(_ledgers(run)[0])])
    run.load(service, rate=8000, in_flight=16, seconds=2, failures=True)


@blocking
def java_pool(run: Run) -> None:
    run.load(middle.java(run, [stores.postgres(run)], workers=8))


@blocking
def java_pool_saturated(run: Run) -> None:
    run.load(
        middle.java(run, [stores.postgres(run) | {"pool": 2}], workers=3),
        rate=1500,
        in_flight=100,
        failures=True,
    )


@proxied
def payments_three_tiers(run: Run) -> None:
    run.load(*payments.tiers(run, {"ledger": {"sync_one_in": 10}}), rate=1000)


@proxied
def nginx_busy(run: Run) -> None:
    run.load(proxies.nginx(run, _ledgers(run)), front=FRONT, rate=4000, seconds=2)


@proxied
def nginx_python_postgres(run: Run) -> None:
    back = middle.python(run, [stores.postgres(run)], model="prefork")
    run.load(proxies.nginx(run, [back], workers=2, keep_alive=False), front=FRONT)


@proxied
def nginx_unix_socket(run: Run) -> None:
    back = middle.python(run, [stores.redis(run)], listen=str(run.scratch / "python.socket"))
    run.load(proxies.nginx(run, [back]), front=FRONT)


@proxied
def nginx_tls_handshakes(run: Run) -> None:
    back = middle.python(run, [stores.redis(run)], tls=certificate(run))
    run.load(
        proxies.nginx(run, [back], keep_alive=False, scheme="https"),
        front=FRONT,
        rate=150,
    )


@proxied
def nginx_large_replies(run: Run) -> None:
    back = middle.python(run, [stores.redis(run)], reply="sendfile")
    run.load(proxies.nginx(run, [back]), front=FRONT, rate=100)


@proxied
def haproxy_busy(run: Run) -> None:
    run.load(proxies.haproxy(run, _ledgers(run)), front=FRONT, rate=4000, seconds=2)


@proxied
def haproxy_threads_java(run: Run) -> None:
    back = middle.java(run, [stores.postgres(run)], workers=8)
    run.load(proxies.haproxy(run, [back], threads=2), front=FRONT)


@proxied
def haproxy_upstreams_full(run: Run) -> None:
    run.load(
        proxies.haproxy(run, _ledgers(run), server="maxconn 2"),
        front=FRONT,
        rate=2000,
        seconds=2,
    )


@proxied
def haproxy_splice(run: Run) -> None:
    back = middle.python(run, [stores.redis(run)], reply="sendfile")
    run.load(proxies.haproxy(run, [back], mode="tcp"), front=FRONT, rate=100, seconds=16)


@proxied
def nginx_gunicorn_threads(run: Run) -> None:
    back = middle.gunicorn(run, "gthread", [stores.postgres(run)], [http(_ledgers(run)[0])])
    run.load(proxies.nginx(run, [back]), front=FRONT, rate=600)


@proxied
def nginx_php_fpm(run: Run) -> None:
    """PHP reads the last record of a request only after its reply."""
    back = middle.php_fpm(run, [http(_ledgers(run, incident_ms=15, incident_one_in=20)[0])])
    front = proxies.nginx(run, [back], keep_alive=False, script=middle.SERVICES / "service.php")
    run.load(front, front=FRONT)


@proxied
def varnish_fetch_threads(run: Run) -> None:
    run.load(proxies.varnish(run, _ledgers(run)[0]), front=FRONT, rate=1000)


@proxied
def apache_event(run: Run) -> None:
    run.load(proxies.apache(run, _ledgers(run)), front=FRONT, rate=1000)


@on_node
def node_sequential(run: Run) -> None:
    run.load(middle.node(run, [stores.redis(run)], [http(_ledgers(run)[0])]), rate=600)


@on_node
def node_fan_out(run: Run) -> None:
    run.load(middle.node(run, [stores.redis(run), *map(http, _ledgers(run))]), rate=500)


@on_node
def nginx_node_redis(run: Run) -> None:
    back = middle.node(run, [stores.redis(run)])
    run.load(proxies.nginx(run, [back]), front=FRONT, rate=1000)


@on_node
def node_thread_pool(run: Run) -> None:
    run.load(middle.node(run, [http(_ledgers(run)[0])], hashes=True), rate=600)


@on_node
def node_background_calls(run: Run) -> None:
    run.load(
        middle.node(run, [stores.redis(run)], [http(_ledgers(run)[0])], polls=7),
        rate=200,
    )


@on_node
def node_timer_in_place_of_a_call(run: Run) -> None:
    """A timer's call may come just where a request usually makes its own, and that makes none."""
    run.load(middle.node(run, [stores.redis(run)], polls=2, skips=4), rate=300, seconds=8)


@on_node
def node_timers(run: Run) -> None:
    run.load(middle.node(run, [http(_ledgers(run)[0])], timers=True), rate=600)


@on_node
def gunicorn_greenlets(run: Run) -> None:
    run.load(middle.gunicorn(run, "gevent", [stores.redis(run)], [http(_ledgers(run)[0])]))


@on_node
def five_tiers(run: Run) -> None:
    back = middle.python(run, [stores.postgres(run)], [stores.memcached(run)])
    run.load(proxies.haproxy(run, [middle.node(run, [http(back)])]), front=FRONT)


@on_node
def asyncio_sequential(run: Run) -> None:
    run.load(middle.asyncio(run, *([http(ledger)] for ledger in _ledgers(run))), rate=600)


@on_node
def asyncio_fan_out(run: Run) -> None:
    run.load(middle.asyncio(run, [*map(http, _ledgers(run))]), rate=600)


@on_streams
def node_pipelined(run: Run) -> None:
    run.load(middle.node(run, [stores.redis(run)], pipelined=True), rate=2000, seconds=2)


@in_go
def go_fan_out(run: Run) -> None:
    run.load(middle.go(run, [*map(http, _ledgers(run))]), rate=1000)


@scheduled
def netty_calls_on_any_loop(run: Run) -> None:
    run.load(middle.netty(run, [http(_ledgers(run)[0])]), seconds=8)


@scheduled
def netty_with_a_pool(run: Run) -> None:
    run.load(middle.netty(run, [http(_ledgers(run)[0])], workers=8), seconds=8)


@on_streams
def http2_streams(run: Run) -> None:
    back = middle.node(run, [http(_ledgers(run)[0])], http2=True)
    run.load(proxies.haproxy(run, [back], server="proto h2"), front=FRONT, rate=800)
