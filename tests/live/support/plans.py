"""Servers that do what each request's plan says, their clients, and readers of the results."""

import json
import random
import socket
import sys
import threading
import time
from pathlib import Path

from tests.live.support.readers import fields, inside
from tests.live.support.script import listening, until

SHOP = Path(__file__).with_name("plan_app.py")


def shop(cluster, host, tier, port, *flags):
    """Starts one traced server, and returns its collector."""
    collector = cluster.collect(host, sys.executable, SHOP, port, flags=["--tier", tier, *flags])
    until(lambda: listening(port), 60, host)
    return collector


class Client:
    """An untraced client with one connection. `log` has its requests; status 0 is no reply."""

    def __init__(self, port, log=None, address="127.0.0.1"):
        self.port, self.address, self.link = port, address, None
        self.log = [] if log is None else log

    def get(self, path, plan=None, timeout=30):
        if not self.link:
            self.link = socket.create_connection(("127.0.0.1", self.port), 30, (self.address, 0))
        row = {"path": path, "plan": plan or {}, "port": self.port}
        row |= {"client": "%s:%d" % self.link.getsockname(), "start": time.time()}
        text = f"GET {path} HTTP/1.1\r\nHost: a\r\nX-Plan: {json.dumps(plan or {})}\r\n\r\n"
        try:
            self.link.settimeout(timeout)
            self.link.sendall(text.encode("latin1"))
            row["status"] = int(self.link.recv(4096).split()[1])
        except (OSError, IndexError):
            row["status"] = 0
            self.close()
        self.log.append(row | {"end": time.time()})
        return row["status"]

    def steady(self, seconds, rate, path, plan=None):
        end = time.time() + seconds
        while time.time() < end:
            self.get(path, plan)
            time.sleep(1 / rate)

    def close(self):
        if self.link:
            self.link.close()
        self.link = None


def beside(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def await_final(cluster, node=0):
    now = time.time_ns()

    def sealed():
        return ((cluster.json(node, "status") or {}).get("final_before_ns") or 0) > now

    until(sealed, 60, "final results")


def scrape(cluster, node=0):
    """The samples of /metrics, by the text before their value."""
    lines = cluster.get(node, "/metrics").body.splitlines()
    return {
        line.rpartition(" ")[0]: float(line.rpartition(" ")[2])
        for line in lines
        if line[:7] == "stitch_"
    }


def rows(done):
    return [json.loads(line) for line in done.stdout.splitlines()]


def span_ids(bodies):
    return [dict(fields(span))[2] for span in inside(inside(inside(bodies, 1), 2), 2)]


def watch(prometheus, seconds):
    """Looks every 5 s. Returns each look's {(alert, entry or reason): (state, summary)}."""

    def name(labels):
        subject = labels.get("entry") or labels.get("reason") or labels.get("host") or ""
        return labels["alertname"], subject

    looks, end = [], time.time() + seconds
    while time.time() < end:
        time.sleep(5)
        alerts = prometheus.alerts()
        looks.append({name(a["labels"]): (a["state"], a["annotations"]["summary"]) for a in alerts})
    return looks


def load(port, path, plan, rate=20, threads=4):
    """Steady untraced clients. `plan` is a dict that may be changed meanwhile, or a function."""
    done = []

    def work():
        client, due = Client(port, done), time.time()
        while True:
            due = max(due + random.uniform(0.5, 1.5) * threads / rate, time.time())
            time.sleep(max(0, due - time.time()))
            try:
                client.get(path, plan() if callable(plan) else dict(plan))
            except OSError:
                pass

    for _ in range(threads):
        beside(work)
    return done


def verdict_metrics(cluster, node=0):
    return {
        k[:170]: v for k, v in scrape(cluster, node).items() if "verdict" in k or "answering" in k
    }


threading.excepthook = lambda _: None  # Clients lose their servers when a script ends.
