"""Traced hosts on a bridge, and what reads their cluster: questions, metrics and exports."""

import http.client
import http.server
import json
import os
import random
import socket
import subprocess
import threading
import time
import urllib.parse
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

os.chmod(".", 0o755)
CONTROL = os.environ.get("CONTROL") == "1"
HERE = Path(__file__).resolve().parent
PYTHON = "/usr/bin/python3"
BEGAN = time.time()


def log(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def verdict(bug, text):
    log("BUG:" if bug else "held:", text)
    os._exit(BROKEN if bug else HELD)


def need(condition, text):
    if not condition:
        log("void:", text)
        os._exit(RIG_FAILED)


def until(check, seconds, what):
    end = time.time() + seconds
    while not (found := check()):
        need(time.time() < end, f"no {what}")
        time.sleep(0.2)
    return found


def sh(text):
    subprocess.run(text, shell=True, check=True)


def spawn(command, name, **more):
    output = open(f"{name}.log", "ab")
    words = [str(word) for word in command]
    return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=output, stderr=output, **more)


def beside(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def listening(address, port):
    """Looks at the sockets' tables, so as to send no request."""
    inside = f"ip netns exec n{address.split('.')[3]} " if address.startswith("10.9.0.") else ""
    return subprocess.run(
        f"{inside}ss -Hltn sport = :{port}", shell=True, capture_output=True
    ).stdout


def get(port, path, timeout=30):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        link.request("GET", path)
        reply = link.getresponse()
        return reply.status, reply.read().decode(), reply.getheader("Stitch-Note")
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error), None
    finally:
        link.close()


def span(begin, end):
    return f"{begin:.3f}..{end:.3f}"


sh("mkdir -p /run/netns; mount -t tmpfs none /run/netns")
# Without an address of its own, a bridge changes it as ports are added, and cuts off earlier hosts
# for a while.
sh(
    "ip link add br0 address 02:00:00:00:00:01 type bridge; ip addr add 10.9.0.1/24 dev br0; ip"
    " link set br0 up"
)
sh("ip addr add 192.0.2.7/32 dev lo")


def machine(n):
    """A network namespace with the address 10.9.0.n. Returns the words that enter it."""
    if not os.path.exists(f"/run/netns/n{n}"):
        sh(
            f"ip netns add n{n}; ip link add v{n} type veth peer name eth0 netns n{n}; ip link set"
            f" v{n} master br0 up"
        )
        sh(
            f"ip -n n{n} addr add 10.9.0.{n}/24 dev eth0; ip -n n{n} link set eth0 up; ip -n"
            f" n{n} link set lo up"
        )
        sh(f"ip -n n{n} route add default via 10.9.0.1")
    return ["nsenter", f"--net=/run/netns/n{n}"]


class Cluster:
    def __init__(self, nodes=1, flags=()):
        self.nodes, self.flags, self.node = nodes, flags, {}
        self.addrs = ",".join(f"10.9.0.1:{7400 + i}" for i in range(nodes))
        if nodes > 1:
            member = "127.0.0.1:2379"
            spawn(
                [
                    STITCH,
                    "etcd",
                    "--data=etcd",
                    f"--listen={member}",
                    f"--members={member}",
                    "--bootstrap",
                ],
                "etcd",
            )
        for i in range(nodes):
            self.start(i)
        until(lambda: all(get(7500 + i, "/readyz")[0] == 200 for i in range(nodes)), 60, "cluster")

    def start(self, i):
        place = (
            f"--data=node{i}",
            f"--listen=10.9.0.1:{7400 + i}",
            f"--http=127.0.0.1:{7500 + i}",
            "--insecure",
        )
        etcd = ["--etcd=127.0.0.1:2379"] if self.nodes > 1 else []
        self.node[i] = spawn(
            [STITCH, "serve", *place, "--memory=1G", "--disk=1G", *etcd, *self.flags], f"node{i}"
        )

    def collect(self, n, host, tier, *command, flags=(), **more):
        words = (
            STITCH,
            "collect",
            "--cluster",
            self.addrs,
            "--insecure",
            f"--spool=spool-{host}",
            f"--host={host}",
        )
        return spawn(
            [*machine(n), *words, f"--tier={tier}", "--ring-size=1M", *flags, "--", *command],
            host,
            **more,
        )

    def app(self, n, host, tier, flags=(), port=8000):
        """One traced server of bridged_app.py, at 10.9.0.n."""
        collector = self.collect(
            n, host, tier, PYTHON, "-B", HERE / "bridged_app.py", port, flags=flags
        )
        until(lambda: listening(f"10.9.0.{n}", port), 90, host)
        return collector

    def worker(self, n, host, tier, queue, processes=2):
        """Traced processes of bridged_worker.py, which go on until the file `stop-HOST` exists."""
        command = PYTHON, "-B", HERE / "bridged_worker.py", queue, processes, f"stop-{host}"
        collector = self.collect(n, host, tier, *command, flags=["--name-routes"])
        until(lambda: "tracing as host" in Path(f"{host}.log").read_text(), 90, host)
        return collector

    def rows(self, path, node=0, **parameters):
        status, body, _ = get(7500 + node, f"/api/v1/{path}?{urllib.parse.urlencode(parameters)}")
        return [json.loads(line) for line in body.splitlines()] if status == 200 else []

    def row(self, path, node=0, **parameters):
        return (self.rows(path, node, **parameters) or [{}])[0]

    def cli(self, command, *words, timeout=90):
        words = [STITCH, command, "--cluster", self.addrs, "--insecure", *map(str, words)]
        return subprocess.run(words, capture_output=True, text=True, timeout=timeout)

    def await_final(self):
        now = time.time_ns()
        until(lambda: (self.row("status").get("final_before_ns") or 0) > now, 60, "final results")

    def scrape(self, node=0):
        """The samples of /metrics, by the text before their value."""
        lines = [line.rpartition(" ") for line in get(7500 + node, "/metrics")[1].splitlines()]
        return {name: float(value) for name, _, value in lines if name.startswith("stitch_")}


def broker():
    """An untraced Redis. Returns a client."""
    import redis

    spawn([*machine(32), "redis-server", "--protected-mode", "no", "--save", ""], "broker")
    until(lambda: listening("10.9.0.32", 6379), 30, "Redis")
    return redis.Redis("10.9.0.32")


class Load:
    """Untraced clients, which send at `rate` whatever the replies. `done` has a row for each;
    status 0 is no reply.
    """

    def __init__(self, address, path, rate, plan=None, port=8000, timeout=10):
        self.address, self.port, self.path, self.rate, self.plan = (
            address,
            port,
            path,
            rate,
            plan or {},
        )
        self.done, self.timeout = [], timeout
        beside(self.run)

    def run(self):
        while True:
            if self.rate:
                beside(self.one)
            time.sleep(random.uniform(0.5, 1.5) / self.rate if self.rate else 0.05)

    def one(self):
        plan = self.plan() if callable(self.plan) else self.plan
        path = self.path() if callable(self.path) else self.path
        row = {"path": path, "start": time.time(), "status": 0}
        text = f"GET {path} HTTP/1.1\r\nHost: a\r\nX-Plan: {json.dumps(plan)}\r\n\r\n"
        try:
            with socket.create_connection(
                (self.address, self.port), self.timeout, ("192.0.2.7", 0)
            ) as link:
                link.sendall(text.encode())
                row["status"] = int(link.recv(4096).split()[1])
        except (OSError, IndexError):
            pass
        self.done.append(row | {"end": time.time()})

    def between(self, begin, end):
        return [row for row in self.done if begin <= row["end"] < end]


def fields(data):
    """The fields of a protobuf message."""

    def number():
        nonlocal at
        value = shift = 0
        while True:
            value |= (data[at] & 127) << shift
            at, shift = at + 1, shift + 7
            if data[at - 1] < 128:
                return value

    at = 0
    while at < len(data):
        tag = number()
        if tag & 7 == 0:
            yield tag >> 3, number()
        else:
            size = {1: 8, 5: 4}.get(tag & 7) or number()
            yield tag >> 3, data[at : at + size]
            at += size


def inside(messages, field):
    return [value for message in messages for number, value in fields(message) if number == field]


def attributes(message, field):
    found = {}
    for pair in map(dict, map(fields, inside([message], field))):
        value = next(fields(pair[2]), (0, None))[1]
        found[pair[1].decode()] = (
            value.decode(errors="replace") if isinstance(value, bytes) else value
        )
    return found


def spans_in(body):
    for group in inside([body], 1):
        resource = attributes(inside([group], 1)[0], 1)
        for raw in inside(inside([group], 2), 2):
            one = dict(fields(raw))
            row = {"trace": one[1].hex(), "id": one[2].hex(), "parent": one.get(4, b"").hex()}
            row |= {"name": one.get(5, b"").decode(), "kind": one.get(6), "error": 15 in one}
            row |= {
                "start": int.from_bytes(one[7], "little"),
                "end": int.from_bytes(one[8], "little"),
            }
            row["links"] = [
                (link[1].hex(), link[2].hex()) for link in map(dict, map(fields, inside([raw], 13)))
            ]
            yield row | resource | attributes(raw, 9)


def receiver(port, keep):
    """An OTLP receiver, which gives each body to `keep`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            keep(self.rfile.read(int(self.headers["Content-Length"])))
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    beside(http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever)
