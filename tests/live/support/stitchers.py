"""Stitchers on loopback with one member of etcd, for scripts that mostly feed them simulated hosts.
"""

import http.client
import json
import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from lab.rig.programs import STITCH, STITCH_LAB
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

DIR = Path.cwd()
DIR.chmod(0o755)
LAB = STITCH_LAB
CONTROL = bool(os.environ.get("CONTROL"))
RPC, ETCD, HTTP = 22000, 22100, 22200
_began = time.monotonic()


def log(*words):
    print(f"{time.monotonic() - _began:6.1f}", *words, flush=True)


def verdict(holds, expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    os._exit(HELD if holds else BROKEN)


def _void(kind, error, trace):
    traceback.print_exception(error, file=sys.stdout)
    print(f"void run: {error}", flush=True)
    os._exit(RIG_FAILED)


sys.excepthook = _void


def need(holds, why):
    if not holds:
        raise RuntimeError(why)


def within(seconds, condition):
    """The first true value of `condition`, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.2)
    return value


def until(seconds, condition, what):
    value = within(seconds, condition)
    need(value, f"waited {seconds} s for {what}")
    return value


def run(*command, timeout=120, **options):
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, text=True, timeout=timeout, **options)


def must(*command, **options):
    done = run(*command, **options)
    need(done.returncode == 0, f"{command}: {done.stderr}")
    return done.stdout


def spawn(name, *command, **options):
    with open(DIR / f"{name}.log", "ab") as errors, open(DIR / f"{name}.out", "ab") as printed:
        words = [str(word) for word in command]
        return subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=printed, stderr=errors, **options
        )


def log_of(name):
    return (DIR / f"{name}.log").read_text(errors="replace")


def nft(rules):
    must("nft", "-f", "-", input=rules)


class Cluster:
    """Stitchers and one etcd member. A stitcher's group is its port, for packet filters."""

    def __init__(self, nodes=3, flags=(), own=None, name="", env=None, etcd=True):
        self.name, self.flags, self.own, self.env = name, list(flags), own or {}, env or {}
        self.node, self.etcd = {}, None
        if etcd:
            self.start_etcd("--bootstrap")
            self.flags.append(f"--etcd=127.0.0.1:{ETCD}")
        for i in range(nodes):
            self.start(i)
        self.addrs = ",".join(map(self.addr, range(nodes)))
        until(60, lambda: all(self.get(i, "/readyz")[0] == 200 for i in self.node), "the cluster")

    def addr(self, i):
        return f"127.0.0.1:{RPC + i}"

    def data(self, i):
        return DIR / f"{self.name}node{i}"

    def start_etcd(self, *flags):
        at, name = f"127.0.0.1:{ETCD}", f"{self.name}etcd"
        place = f"--data={DIR / name}", f"--listen={at}", f"--members={at}"
        self.etcd = spawn(name, STITCH, "etcd", *place, *flags, start_new_session=True)

    def start(self, i):
        flags = {flag.split("=")[0]: flag for flag in [*self.flags, *self.own.get(i, ())]}
        place = f"--data={self.data(i)}", f"--listen={self.addr(i)}", f"--http=127.0.0.1:{HTTP + i}"
        options = {"group": RPC + i, "start_new_session": True}
        self.node[i] = spawn(self.data(i).name, STITCH, "serve", *place, *flags.values(), **options)

    def kill(self, i, number=signal.SIGKILL):
        self.node[i].send_signal(number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            self.node[i].wait()

    def close(self):
        for i in self.node:
            self.kill(i)
        if self.etcd:
            os.killpg(self.etcd.pid, signal.SIGKILL)
            self.etcd.wait()

    def get(self, i, path, timeout=20):
        """The status (0 if no whole answer came), the body and the note."""
        connection = http.client.HTTPConnection(f"127.0.0.1:{HTTP + i}", timeout=timeout)
        try:
            connection.request("GET", path if path.startswith("/") else f"/api/v1/{path}")
            reply = connection.getresponse()
            return reply.status, reply.read().decode(), reply.getheader("Stitch-Note")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), None
        finally:
            connection.close()

    def json(self, i, path, timeout=20):
        status, body, _ = self.get(i, path, timeout)
        return json.loads(body) if status == 200 else None

    def lines(self, i, path, timeout=20):
        status, body, _ = self.get(i, path, timeout)
        return [json.loads(line) for line in body.encode().splitlines()] if status == 200 else None

    def status(self, i=0):
        return until(20, lambda: self.json(i, "status"), "a status")

    def fleet(self, name, *flags):
        """Starts simulated hosts."""
        return spawn(name, *fleet_command(name, *flags), f"--cluster={self.addrs}")

    def lag(self, i=0):
        """Of final results, in seconds."""
        status = self.status(i)
        return (status["now_ns"] - (status["final_before_ns"] or status["now_ns"])) / 1e9

    def repaired(self, seconds=60, i=0):
        return within(
            seconds, lambda: not (self.json(i, "status") or {"repairing": 1})["repairing"]
        )

    def settled(self, seconds=60, i=0):
        """The audit once all is final, or None."""

        def audit():
            found = self.json(i, "audit")
            return found and found["caught_up"] and found["open"] == 0 and found

        return within(seconds, audit)


def fleet_command(name, *flags):
    return [
        LAB,
        "fleet",
        f"--prefix={name}-",
        "--threads=1",
        f"--seed={sum(name.encode())}",
        *flags,
    ]
