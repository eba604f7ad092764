"""Event loops that hold many requests of one size, whose calls no timing or size tells apart.

Only the scenarios named `traced` send a trace header.
"""

import json
import os
import sys
import time

from lab.grade.truth import append_lines
from lab.rig.network import free_address, port_of
from lab.suite import proxies
from lab.suite.middle import SERVICES, current
from lab.suite.patterns import on_node, proxied
from lab.suite.proxies import FRONT
from lab.suite.run import Run
from lab.suite.scenario import Purpose, Shape, scenario

LIMITED = "limit_req zone=all burst=2000;"
KEPT = 'proxy_pass http://kept; proxy_http_version 1.1; proxy_set_header Connection "";'
CHECKED = f"{LIMITED} auth_request /check; proxy_pass http://store;"


def _command(run: Run, role: str, host: str, **settings: object) -> list[object]:
    truth = run.folder / f"{role}.truth.jsonl"
    append_lines(truth, [])
    config = {"role": role, "host": host, "truth": str(truth), "seed": run.seed, **settings}
    return ["node", SERVICES / "alike.js", json.dumps(config)]


def _serve(run: Run, role: str, host: str, **settings: object) -> str:
    address = free_address()
    return run.serve(host, host, address, *_command(run, role, host, listen=address, **settings))


def store(run: Run, **settings: object) -> str:
    return _serve(run, "store", "store", **settings)


def shop(run: Run, **settings: object) -> str:
    return _serve(run, "shop", FRONT, peer=store(run), **settings)


def load(run: Run, front: str, **settings: object) -> None:
    settings = {"peer": front, "requests": 2000, "clients": 32, **settings}
    if run.spawn("load", _command(run, "load", FRONT, **settings)).wait(120) != 0:
        raise RuntimeError(f"requests failed: {(run.folder / 'load.log').read_text()}")
    time.sleep(0.2)  # For calls that outlast their replies.


def nginx(run: Run, location: str, listen: str = "", **of_store: object) -> str:
    address, back = free_address(), store(run, **of_store)
    servers = f"""
        access_log off;
        proxy_cache_path {run.scratch}/cache keys_zone=cache:1m;
        limit_req_zone $server_port zone=all:1m rate=600r/s;
        upstream store {{ server {back}; }}
        upstream kept {{ server {back}; keepalive 64; }}
        server {{
          listen {address} {listen};
          location /check {{ proxy_pass http://store; }}
          location / {{ {location} }}
        }}"""
    return proxies.start_nginx(run, address, servers)


@proxied
def nginx_limits_the_rate(run: Run) -> None:
    load(run, nginx(run, f"{LIMITED} {KEPT}"))


@proxied
def nginx_checks_first(run: Run) -> None:
    load(run, nginx(run, CHECKED))


@proxied
def nginx_checks_a_crowd_traced(run: Run) -> None:
    load(run, nginx(run, CHECKED), clients=200, traced=True)


@proxied
def nginx_checks_with_no_lengths(run: Run) -> None:
    load(run, nginx(run, CHECKED, no_length=True))


@proxied
def nginx_follows_redirects(run: Run) -> None:
    load(run, nginx(run, f"{LIMITED} proxy_pass http://store/moved/;"))


@proxied
def nginx_refreshes_its_cache(run: Run) -> None:
    cache = "proxy_cache cache; proxy_cache_valid 1s; proxy_cache_use_stale updating;"
    passing = f"proxy_cache_background_update on; {LIMITED} proxy_pass http://store;"
    load(run, nginx(run, f"{cache} {passing}"), requests=3000)


@proxied
def nginx_checks_streams(run: Run) -> None:
    load(run, nginx(run, f"{LIMITED} auth_request /check; {KEPT}", "http2"), http2=True)


@proxied
def nginx_calls_a_related_path(run: Run) -> None:
    load(run, nginx(run, "proxy_pass http://store/item/$cookie_user;"))


@proxied
def nginx_mirrors(run: Run) -> None:
    load(run, nginx(run, f"mirror /check; {KEPT}"))


@proxied
def haproxy_queues(run: Run) -> None:
    load(run, proxies.haproxy(run, [store(run)], threads=2, server="maxconn 12"))


@proxied
def haproxy_queues_with_no_cookies(run: Run) -> None:
    load(run, proxies.haproxy(run, [store(run)], threads=2, server="maxconn 12"), anonymous=True)


@proxied
def haproxy_queues_traced(run: Run) -> None:
    load(run, proxies.haproxy(run, [store(run)], threads=2, server="maxconn 12"), traced=True)


@proxied
def haproxy_calls_a_related_path(run: Run) -> None:
    """Some calls have the path of another request in hand, and nothing else of theirs."""
    rules = "http-request set-path /item/000%[rand(9)]", "http-request del-header cookie"
    load(run, proxies.haproxy(run, [store(run)], more=rules))


@proxied
def haproxy_sends_a_proxy_line(run: Run) -> None:
    back = store(run, proxied=True)
    load(run, proxies.haproxy(run, [back], 2, "send-proxy", "tcp", splice=False), fresh=True)


@on_node
def node_varies_its_calls_traced(run: Run) -> None:
    load(run, shop(run), traced=True)


@on_node
def node_timer_in_its_own_trace(run: Run) -> None:
    load(run, shop(run, job_ms=50), traced=True)


@on_node
def node_varies_its_calls(run: Run) -> None:
    load(run, shop(run, styles=2))


def python_shop(
    run: Run, server: str, loop: str = "asyncio", client: str = "streams", job_ms: int = 0
) -> None:
    """STITCH_TEST_PYTHON names another interpreter, which must have the libraries."""
    python, address = os.environ.get("STITCH_TEST_PYTHON", sys.executable), free_address()
    config = {"server": server, "loop": loop, "client": client, "seed": run.seed}
    config |= {"listen": address, "peer": store(run), "job_ms": job_ms}
    command = python, SERVICES / "tasks_shop.py", json.dumps(config)
    load(run, run.serve(FRONT, FRONT, address, *command), requests=3000)


@on_node
def tasks_of_uvicorn(run: Run) -> None:
    python_shop(run, "uvicorn")


@on_node
def tasks_beside_a_poller(run: Run) -> None:
    python_shop(run, "uvicorn", job_ms=30)


@on_node
def tasks_of_uvicorn_with_httpx(run: Run) -> None:
    python_shop(run, "uvicorn", client="httpx")


@on_node
def tasks_that_await_threads(run: Run) -> None:
    python_shop(run, "uvicorn", client="threads")


@on_node
def tasks_that_await_anyios_threads(run: Run) -> None:
    python_shop(run, "starlette", "uvloop", "anyio")


@on_node
def tasks_of_aiohttp(run: Run) -> None:
    python_shop(run, "aiohttp", client="aiohttp")


@on_node
def tasks_of_aiohttp_on_uvloop(run: Run) -> None:
    python_shop(run, "aiohttp", "uvloop", "aiohttp")


@on_node
def tasks_of_starlette_on_uvloop(run: Run) -> None:
    python_shop(run, "starlette", "uvloop", "httpx")


@on_node
def tasks_of_streams_on_uvloop(run: Run) -> None:
    python_shop(run, "streams", "uvloop")


@on_node
def tasks_of_gevent(run: Run) -> None:
    python_shop(run, "gevent")


@scenario(Purpose.PATTERN, Shape.SCHEDULER)
def tasks_of_virtual_threads(run: Run) -> None:
    address, java = free_address(), current("openjdk=25", "java")
    command = java, SERVICES / "VirtualShop.java", port_of(address), port_of(store(run)), run.seed
    load(run, run.serve(FRONT, FRONT, address, *command), requests=3000)
