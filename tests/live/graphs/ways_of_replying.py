"""Crosses server, protocol, TLS, sizes of heads and bodies, a connection's age, the outcome and how
the client leaves. Each request is listed once, with the status that its server logged, and with
the time and the fate that its client saw. A `complete` one also has its call.

SEED and WAYS choose other samples.
"""

import os
import random
import sys
import time
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.live.support import repliers
from tests.live.support.askers import Http1, Http2
from tests.live.support.graphs import Rig, ms
from tests.live.support.script import LIVE, keep, kept, log, need, out, run, verdict, write

PORTS = {"node": 8000, "node2": 8010, "go": 8020, "uvicorn": 8030}
PROXIES = {"nginx": 8040, "nginx2": 8050, "haproxy": 8060}  # Each passes requests on to Go.
PORTS |= PROXIES
CHOICES = {
    "server": [
        ("node", 1),
        ("node2", 2),
        ("go", 1),
        ("go", 2),
        ("uvicorn", 1),
        ("nginx", 1),
        ("nginx2", 2),
        ("haproxy", 1),
        ("haproxy", 2),
    ],
    "tls": [None, "TLSv1_2", "TLSv1_3", "TLSv1_3"],
    "before": [None, 0, 10_000],  # The body of an earlier request on the connection.
    "cookie": [10, 3000, 12_000],
    "body": [0, 2000, 300_000],
    "padding": [0, 3000],
    "outcome": [
        *("answers", "answers_in_parts", "fails", "fails_in_parts", "refuses"),
        *("breaks_off", "hangs_up", "is_late", "stalls"),
    ],
    "splits": [False, False, True],  # Its first write pauses inside a record, as on a long path.
    "reads_body": [True, True, False],
    "leaves": ["closes", "says_goodbye", "resets"],
    "lingers": [0, 0.07],
}
Way = namedtuple("Way", CHOICES)
# `waited` is until the client had all that it wanted, or knew that it would not.
Seen = namedtuple("Seen", "way port waited whole")
PATIENCE = {"is_late": 0.25, "stalls": 1.8}
SLACK_MS = 25


def choose(chance):
    way = Way(*map(chance.choice, CHOICES.values()))
    if way.server[1] == 2:
        way = way._replace(body=min(way.body, 50_000))
    if way.server[0] in PROXIES and way.outcome == "refuses":
        way = way._replace(body=min(way.body, 2000))  # Or the proxy may miss the 413.
    return way._replace(reads_body=way.reads_body or way.outcome != "fails_in_parts")


def exchange(link, name, way):
    began, whole = time.monotonic(), True
    fields = {"cookie": "a=" + "c" * way.cookie, "x-request-id": name}
    withheld = 1_000_000 * (way.outcome == "refuses")
    link.socket.settimeout(PATIENCE.get(way.outcome, 10))
    try:
        link.ask(f"/{way.outcome}/{way.padding}", fields, b"x" * way.body, withheld)
        link.read_head()
        if way.reads_body:
            whole = link.read_body() == repliers.BODY_BYTES or way.outcome == "refuses"
        else:
            link.cancel()
    except TimeoutError:
        link.cancel()
        whole = False
    except (EOFError, OSError):
        whole = False
    return tuple(Seen(tuple(way), link.port, 1000 * (time.monotonic() - began), whole))


def visit(name, way):
    tier, version = way.server
    link = (Http1, Http2)[version - 1](PORTS[tier] + bool(way.tls), way.tls)
    link.splits = way.splits
    seen = {}
    if way.before is not None:
        first = way._replace(cookie=10, body=way.before, outcome="answers", reads_body=True)
        seen[f"{name}-before"] = exchange(link, f"{name}-before", first)
        time.sleep(0.15)  # The collector tells the kernel what to copy of this connection.
    seen[name] = exchange(link, name, way)
    time.sleep(way.lingers * way.reads_body)
    link.close(way.leaves)
    return seen


def faults_of(listed, seen, status):
    way, hop = Way(*seen.way), listed["hops"][0]
    broken = not seen.whole  # A proxy's own 502 has another length.
    if bool(listed.get("failed")) != (broken or status >= 500):
        yield "failed"
    proxied = way.server[0] in PROXIES
    if (
        way.outcome in ("breaks_off", *["hangs_up"] * (not proxied))
        and hop["outcome"] != "server_closed"
    ):
        yield "outcome"
    told = hop.get("http_status") or hop.get("code")
    if not broken and str(told) != str(status):
        yield "status"
    # A server may go on when its client has left.
    least = 0 if way.outcome == "refuses" else repliers.WORK_MS
    stayed = way.reads_body and way.outcome not in PATIENCE
    if ms(listed) < least or (stayed and ms(listed) > seen.waited + SLACK_MS):
        yield "latency"
    if listed["certainty"] == "complete" and len(listed["hops"]) != 1 + proxied + (
        way.outcome != "refuses"
    ):
        yield "calls"


rig = Rig()
if LIVE:
    keys = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app -keyout key.pem -out cert.pem"
    run("openssl", *keys.split()).check_returncode()
    rig.host("store", rig.nginx("store", "server { listen 127.0.0.1:9000; return 200; }"), 9000)
    node = ["node", write("app.js", repliers.NODE)]
    commands = {
        "node": [*node, str(PORTS["node"])],
        "node2": [*node, str(PORTS["node2"]), "2"],
        "go": [rig.go("app", repliers.GO), str(PORTS["go"])],
        "uvicorn": [sys.executable, write("app.py", repliers.UVICORN), str(PORTS["uvicorn"])],
    }
    for tier, option in ("nginx", ""), ("nginx2", "http2"):
        ports = f"listen {PORTS[tier]} {option}; listen {PORTS[tier] + 1} ssl {option};"
        commands[tier] = rig.nginx(tier, repliers.NGINX % (ports, PORTS["go"]))
    write("both.pem", Path("cert.pem").read_text() + Path("key.pem").read_text())
    settings = repliers.HAPROXY % (PORTS["haproxy"], PORTS["haproxy"] + 1, PORTS["go"])
    commands["haproxy"] = ["haproxy", "-db", "-f", write("haproxy.cfg", settings)]
    for tier, command in commands.items():
        rig.host(tier, command, PORTS[tier] + 1, ["--name-clients"])
    for _ in range(5):  # Probes are placed once a process uses TLS.
        for server in CHOICES["server"]:
            visit(
                "warm-up",
                Way(server, "TLSv1_3", None, 0, 0, 0, "answers", False, True, "closes", 0),
            )
        time.sleep(0.4)
    chance = random.Random(int(os.environ.get("SEED", 1)))
    ways = {f"way-{n}": choose(chance) for n in range(int(os.environ.get("WAYS", 300)))}
    began = time.time_ns()
    with ThreadPoolExecutor(4) as pool:
        clients = {k: v for seen in pool.map(visit, ways, ways.values()) for k, v in seen.items()}
    time.sleep(repliers.STALL_MS / 1000)
    servers = dict(line.split() for host in rig.hosts for line in out(host).splitlines())
    keep((began, clients, servers))

began, clients, servers = kept()
rig.requests()
found = rig.ask("requests", "--origin=all")
found = [r for r in found if r["start_ns"] >= began and r["hops"][0]["tier"] in PORTS]
by_name = {}
for listed in found:
    by_name.setdefault(listed["hops"][0].get("request_id"), []).append(listed)
faults = Counter()
for listed in by_name.get(None, []):
    faults["invented"] += 1
    log("invented", listed["hops"][0]["client"], listed["hops"][0]["tier"], listed["doubts"])
for name, seen in clients.items():
    seen = Seen(*seen)
    mine = [r for r in by_name.get(name, []) if r["hops"][0]["tier"] == Way(*seen.way).server[0]]
    need(name in servers, f"no server logged {name}")
    wrong = list(faults_of(mine[0], seen, int(servers[name]))) if len(mine) == 1 else ["count"]
    faults.update(wrong)
    if wrong:
        told = [(round(ms(r)), r["hops"][0]["outcome"], r["doubts"]) for r in mine]
        log(wrong, name, seen.port, *seen.way, f"waited {seen.waited:.0f}", seen.whole, told)
verdict(not faults, f"of {len(clients)} requests, these are wrong: {dict(faults) or 'none'}")
