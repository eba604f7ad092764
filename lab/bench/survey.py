"""Times every question once on a simulated fleet: by command, over HTTP, and with --input."""

import argparse
import hashlib
import re
import shlex
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory

from lab.bench.inputs import simulate
from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH

# A command, and the path of the API that gives the same. ID is the slowest request.
QUESTIONS = [
    ("why --json", "why"),
    ("why --json --percentile=99.9", "why?percentile=99.9"),
    ("requests --json", "requests"),
    ("requests", ""),
    ("requests --json --entry=gateway", "requests?entry=gateway"),
    ("requests --json --entry=ledger", "requests?entry=ledger"),
    ("requests --json --slower-than=20ms", "requests?slower_than=20ms"),
    ("requests --json --slowest=8", "requests?slowest=8"),
    ("requests --json --slowest=10000", "requests?slowest=10000"),
    ("show --json ID", "requests/ID"),
    ("trace ID", "requests/ID/trace"),
    ("windows --json", "windows"),
    ("stacks", "stacks"),
    ("otlp --endpoint=RECEIVER", ""),
    ("audit --json", "audit"),
    ("status --json", "status"),
    ("", "heatmap"),
]


class Discarder(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


@contextmanager
def receiver() -> Iterator[str]:
    with HTTPServer(("127.0.0.1", 0), Discarder) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def report(name: str, command: list[str]) -> None:
    """Prints the time, the number of lines and a digest, by which answers can be compared."""
    digest, lines = hashlib.sha1(), 0
    start = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        while part := process.stdout.read(1 << 20):
            digest.update(part)
            lines += part.count(b"\n")
    if process.returncode != 0:
        raise RuntimeError(f"{shlex.join(command)} failed")
    seconds = time.monotonic() - start
    print(f"{seconds:8.3f} s {lines:8} {digest.hexdigest()[:8]} {name}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.survey", description=__doc__)
    parser.add_argument("--nodes", type=int, default=3, help="stitchers")
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--rate", type=int, default=300_000, help="events/s of a host")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", default="", help="a pattern for the names that it prints")
    fleet = vars(parser.parse_args())
    nodes, only = fleet.pop("nodes"), fleet.pop("only")
    with TemporaryDirectory() as scratch, receiver() as url:
        folder = Path(scratch) / "fleet"
        simulate(folder, truth_every=10**6, **fleet)
        with Cluster(Path(scratch) / "cluster", nodes) as cluster:
            cluster.json("replay", "--speed", "max", str(folder))
            cluster.settle(600)
            slowest = cluster.json("requests", "--slowest=1")["id"]
            for question, path in QUESTIONS:
                words = question.replace("RECEIVER", url).replace("ID", slowest).split()
                address = f"http://{cluster.nodes[0].http}/api/v1/{path.replace('ID', slowest)}"
                ways = {f"api {path}": ["curl", "--silent", "--fail", address]} if path else {}
                if words:
                    ways[f"cluster {question}"] = [STITCH, *words, "--cluster", cluster.address]
                if words and path != "status":
                    ways[f"input {question}"] = [STITCH, *words, "--input", str(folder)]
                for name, command in ways.items():
                    if re.search(only, name):
                        report(name, command)


main()
