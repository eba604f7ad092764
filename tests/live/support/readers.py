"""A traced web server and its clients, an OTLP receiver, and Prometheus."""

import http.client
import http.server
import json
import random
import sys
import threading
import time
import urllib.parse
from collections import Counter
from pathlib import Path

from tests.live.support.cluster import HTTP_PORT
from tests.live.support.script import ROOT, listening, spawn, until, write

APP = Path(__file__).with_name("app.py")


def span_of(begin, end):
    return f"{begin:.3f}..{end:.3f}"


def web(cluster, host, tier, port, *words, flags=()):
    """Traces one server of app.py, and returns its collector."""
    command = sys.executable, APP, port, *words
    collector = cluster.collect(host, *command, flags=["--tier", tier, *flags])
    until(lambda: listening(port), 40, host)
    return collector


class Load:
    """Untraced clients. `done` has the end, seconds, path and status of each request."""

    def __init__(self, ports, paths, rate, seconds, threads=4, headers=dict):
        self.done, self.end = [], time.time() + seconds
        self.threads = [
            threading.Thread(
                target=self.client, args=(ports[i % len(ports)], paths, rate / threads, headers)
            )
            for i in range(threads)
        ]
        for thread in self.threads:
            thread.start()

    def client(self, port, paths, rate, headers):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=600)
        due = time.time()
        while True:
            due += random.expovariate(rate)
            time.sleep(max(0, min(due, self.end) - time.time()))
            if time.time() >= self.end:
                return link.close()
            path, start = random.choice(paths), time.time()
            try:
                link.request("GET", path, headers=headers())
                reply = link.getresponse()
                reply.read()
            except (OSError, http.client.HTTPException):
                link.close()
                continue
            self.done.append((time.time(), time.time() - start, path, reply.status))

    def wait(self):
        for thread in self.threads:
            thread.join()
        return self.done


def fields(message):
    """The (number, value) pairs of one protobuf message."""
    at = 0

    def varint():
        nonlocal at
        value = shift = 0
        while True:
            byte = message[at]
            at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    while at < len(message):
        number, kind = divmod(varint(), 8)
        if kind == 0:
            yield number, varint()
        else:
            size = {1: 8, 5: 4}.get(kind) or varint()
            yield number, message[at : at + size]
            at += size


def inside(messages, number):
    return [value for message in messages for key, value in fields(message) if key == number]


class Receiver:
    """An OTLP/HTTP receiver. While `busy` it answers 503, and asks for `retry_after` seconds."""

    url = "http://127.0.0.1:4318"

    def __init__(self):
        self.busy, self.retry_after, self.bodies, self.refused = False, 1, [], 0
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if receiver.busy:
                    receiver.refused += 1
                    self.send_response(503)
                    self.send_header("Retry-After", receiver.retry_after)
                else:
                    receiver.bodies.append(body)
                    self.send_response(200)
                self.send_header("Content-Type", "application/x-protobuf")
                self.send_header("Content-Length", "0")
                self.end_headers()

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 4318), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def roots(self):
        """Counts the trace ids of spans with no parent among those sent."""
        spans = [dict(fields(span)) for span in inside(inside(inside(self.bodies, 1), 2), 2)]
        sent = {span[2] for span in spans}
        return Counter(span[1].hex() for span in spans if span.get(4) not in sent)


class Prometheus:
    """Scrapes every stitcher, and evaluates the rules that are shipped."""

    def __init__(self, nodes, every="5s", timeout="5s", rules=ROOT / "packaging/alerts.yml"):
        targets = [f"127.0.0.1:{HTTP_PORT + i}" for i in range(nodes)]
        times = {"scrape_interval": every, "scrape_timeout": timeout, "evaluation_interval": "5s"}
        settings = {
            "global": times,
            "rule_files": [str(rules)],
            "scrape_configs": [{"job_name": "stitch", "static_configs": [{"targets": targets}]}],
        }
        write("prometheus.yml", json.dumps(settings))
        program = ROOT / "build/test-tools/usr/bin/prometheus"
        flags = "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"
        spawn([program, *flags, "--web.listen-address=127.0.0.1:29090"], "prometheus")
        until(lambda: listening(29090) and len(self.query("up == 1")) == nodes, 60, "a scrape")

    def get(self, path):
        link = http.client.HTTPConnection("127.0.0.1", 29090, timeout=10)
        link.request("GET", f"/api/v1/{path}")
        reply = link.getresponse()
        return json.load(reply)["data"] if reply.status == 200 else {}

    def query(self, text):
        return self.get("query?query=" + urllib.parse.quote(text)).get("result", [])

    def alerts(self, state=None):
        return [alert for alert in self.get("alerts")["alerts"] if state in (None, alert["state"])]
