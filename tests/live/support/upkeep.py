"""A host whose collector comes and goes, and disks that can fill or hang."""

import http.client
import os
import re
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from lab.rig.programs import output
from tests.live.support.readers import APP
from tests.live.support.script import STITCH, err, listening, spawn, until


def within(seconds, condition):
    """The first true value of `condition`, or its last."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


def status_of(cluster):
    return cluster.json(0, "status") or {}


def restart(cluster):
    """Starts the only stitcher again."""
    cluster.start(0)
    until(lambda: cluster.ready(1), 90, "the cluster")


class Host:
    """A small web server, its collector, and an untraced client that counts its requests."""

    def __init__(self, cluster, name, port):
        self.cluster, self.name, self.port = cluster, name, port
        self.server = spawn([sys.executable, "-B", APP, port], f"app-{name}")
        self.done, self._loading = [], False
        until(lambda: listening(port), 30, "the server")

    def collect(self, *flags, program=STITCH):
        file = Path(f"{self.name}.log")
        before = file.read_text().count("tracing") if file.exists() else 0
        place = f"--cluster={self.cluster.addrs}", f"--spool=spool-{self.name}"
        names = f"--host={self.name}", f"--tier={self.name}", f"--pid={self.server.pid}"
        command = program, "collect", *place, *names, "--ring-size=256K", *flags
        self.collector = spawn(command, self.name)
        until(lambda: err(self.collector).count("tracing") > before, 90, "the collector")
        return self

    def load(self, rate=25):
        def ask():
            for _ in range(100_000):
                if not self._loading:
                    return
                link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
                link.request("GET", "/orders")
                link.getresponse().read()
                link.close()
                self.done.append(time.time())
                time.sleep(1 / rate)

        self._loading = True
        self._client = threading.Thread(target=ask, daemon=True)
        self._client.start()
        return self

    def rest(self):
        self._loading = False
        self._client.join()

    def events(self):
        """As its collectors logged at their ends."""
        return sum(map(int, re.findall(r"(\d+) events, \d+ lost", err(self.collector))))

    def listed(self):
        rows = self.cluster.lines(0, f"requests?range=-20m..now&host={self.name}&brief=true")
        return None if rows is None else len(rows)


def disk(folder, size="64M", *options):
    """An ext4 file system of its own. Its mount ends with this script's namespace."""
    output("truncate", "-s", size, f"{folder}.img")
    output("/usr/sbin/mkfs.ext4", "-q", "-m0", *options, f"{folder}.img")
    os.mkdir(folder)
    output("mount", "-o", "loop", f"{folder}.img", folder)


@contextmanager
def frozen(folder):
    """Every write to that file system waits, as on a disk that hangs."""
    output("/usr/sbin/fsfreeze", "-f", folder)
    try:
        yield
    finally:
        output("/usr/sbin/fsfreeze", "-u", folder)


def brief(audit):
    def some(counts):
        return {key: value for key, value in counts.items() if value}

    missing = [(one.get("host"), one["reason"]) for one in audit["missing"]]
    return (
        f"acknowledged {audit['acknowledged']}, balanced {audit['balanced']}, lost "
        f"{some(audit['lost'])}, unmatched {some(audit['unmatched'])}, missing {missing}"
    )


def final_age(status):
    return round(time.time() - (status.get("final_before_ns") or 0) / 1e9, 1)
