"""A cluster and real collectors, for scripts that follow an operator's procedures."""

import http.client
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
import traceback
import uuid
from pathlib import Path

from lab.rig.namespaces import keep_host_name_private
from lab.rig.programs import ROOT, STITCH, STITCH_LAB
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

keep_host_name_private()
HERE = Path(__file__).resolve().parent
DIR = Path.cwd()
DIR.chmod(0o755)
CONTROL = bool(os.environ.get("CONTROL"))
LAB = STITCH_LAB
OLD = str(ROOT / "build/releases/1cf31ec2/stitch")  # 0.5.0, from tools/build-release.
_began = time.monotonic()


def log(*words):
    print(f"{time.monotonic() - _began:6.1f}", *words, flush=True)


def verdict(holds, expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    os._exit(HELD if holds else BROKEN)  # The namespace ends every process.


def _crashed(kind, error, trace):
    for file in sorted(DIR.glob("*.log")):
        print(f"--- {file.name}\n{file.read_text(errors='replace')[-500:]}")
    traceback.print_exception(error, file=sys.stdout)
    print(f"void run: {error!r}", flush=True)
    os._exit(RIG_FAILED)


sys.excepthook = _crashed


def need(holds, why):
    if not holds:
        raise RuntimeError(why)


def within(seconds, condition):
    """The first true value of `condition`, or its last."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.3)
    return value


def until(seconds, what, condition):
    need(value := within(seconds, condition), f"waited {seconds} s for {what}")
    return value


def run(*command, timeout=120, **options):
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, text=True, timeout=timeout, **options)


def must(*command, **options):
    done = run(*command, **options)
    need(done.returncode == 0, f"{command}: {done.stderr}")
    return done.stdout


def said(done):
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()}"


def span(begin, end):
    return f"{begin:.3f}..{end:.3f}"


class Process:
    def __init__(self, name, *command, **options):
        self.name = name
        with open(f"{name}.log", "ab") as file:
            words = [str(word) for word in command]
            self.child = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=file, stderr=file, **options
            )
        self.pid = self.child.pid

    def text(self):
        return Path(f"{self.name}.log").read_text(errors="replace")

    def alive(self):
        return self.child.poll() is None

    def stop(self, number=signal.SIGTERM):
        self.child.send_signal(number)
        return self.child.wait(60)

    def kill(self):
        return self.stop(signal.SIGKILL)


class Cluster:
    """With `certs`, the folder of that name has the roles' folders."""

    def __init__(self, nodes=3, etcds=1, certs=None, flags=(), program=None, zones=None):
        self.program, self.certs, self.zones = program or STITCH, certs, zones or {}
        self.flags = ["--memory=512M", *flags]
        if not any(flag.startswith("--disk") for flag in flags):
            self.flags.append("--disk=1G")
        self.members = ",".join(map(self.etcd_address, range(etcds)))
        self.addresses = ",".join(map(self.address, range(nodes)))
        self.node, self.etcd, self.note, self.body = {}, {}, None, None
        for i in range(etcds):
            self.start_etcd(i, "--bootstrap")
        for i in range(nodes):
            self.start(i)
        if nodes:
            self.await_ready()

    def address(self, i):
        return f"127.0.0.1:{7400 + i}"

    def etcd_address(self, i):
        return f"127.0.0.1:{2379 + 2 * i}"

    def role(self, name):
        return [f"--certs={self.certs}/{name}"] if self.certs else []

    def etcd_command(self, i):
        place = f"--data=etcd{i}", f"--listen={self.etcd_address(i)}", f"--members={self.members}"
        return [self.program, "etcd", *place, *self.role("etcd")]

    def start_etcd(self, i, *flags, **options):
        self.etcd[i] = Process(f"etcd{i}", *self.etcd_command(i), *flags, **options)

    def command(self, i):
        place = f"--data=node{i}", f"--listen={self.address(i)}", f"--http=127.0.0.1:{7500 + i}"
        more = [f"--etcd={self.members}"] * bool(self.members)
        more += [f"--zone={self.zones.get(i)}"] * (i in self.zones)
        return [self.program, "serve", *place, *more, *self.role("stitcher"), *self.flags]

    def start(self, i, *flags, **options):
        self.node[i] = Process(f"node{i}", *self.command(i), *flags, **options)

    def live(self):
        return [i for i, node in list(self.node.items()) if node.alive()]

    def connect(self, i):
        return http.client.HTTPConnection("127.0.0.1", 7500 + i, timeout=20)

    headers = {}

    def get(self, path, i=None):
        """The lines of a JSON answer, or None. Its note is left in `note`."""
        for one in self.live() if i is None else [i]:
            link = self.connect(one)
            try:
                link.request("GET", f"/api/v1/{path}", headers=self.headers)
                reply = link.getresponse()
                self.body = body = reply.read()
                if reply.status == 200:
                    self.note = reply.getheader("Stitch-Note")
                    return [json.loads(line) for line in body.splitlines()]
            except (OSError, http.client.HTTPException):
                pass
            finally:
                link.close()
        return None

    def ask(self, path):
        found = []
        until(30, path, lambda: found.append(self.get(path)) or found[-1] is not None)
        return found[-1]

    def status(self, i=None):
        return (self.get("status", i) or [{}])[0]

    def audit(self, i=None):
        return (self.get("audit", i) or [{}])[0]

    def hosts(self):
        return [(one["host"], one["state"]) for one in self.status().get("hosts", [])]

    def await_ready(self, seconds=90):
        def ready(i):
            status = self.status(i)
            live = sum(node["live"] for node in status.get("nodes", []))
            return live == len(self.live()) and not status.get("repairing")

        until(seconds, "the cluster", lambda: self.live() and all(map(ready, self.live())))

    def is_final_within(self, seconds, time_s=None):
        mark = (time_s or time.time()) * 1e9
        return within(seconds, lambda: (self.status().get("final_before_ns") or 0) > mark)

    def settle(self, seconds=60):
        def settled():
            audit = self.audit()
            return audit.get("caught_up") and audit

        return until(seconds, "every event to be settled", settled)

    def cli(self, command, *words, role="stitcher", **options):
        place = f"--cluster={self.addresses}"
        return run(self.program, command, place, *self.role(role), *words, **options)

    def enrol(self, host, output=None, enrol=None, program=None):
        certs = f"--certs={enrol or f'{self.certs}/enrol'}"
        place = f"--cluster={self.addresses}", f"--output={output or f'{host}-certs'}"
        return run(program or self.program, "enrol", *place, certs, f"--host={host}")


class Host:
    """A small web server, its collector, and an untraced client that counts its requests."""

    ip = "127.0.0.1"

    def __init__(self, cluster, name, port, upstream=None):
        self.cluster, self.name, self.port = cluster, name, port
        app = [
            sys.executable,
            "-B",
            HERE / "operated_app.py",
            port,
            *([upstream.port] if upstream else []),
        ]
        self.server = Process(f"app-{port}", *app)
        self.done, self.ports, self._loading, self.machine = [], [], False, None
        until(30, "the server", lambda: f":{port:04X} " in Path("/proc/net/tcp").read_text())

    def on_own_machine(self):
        """Its collectors see another boot id and firmware id, as on a machine of their own."""
        self.machine = Path(f"machine-{self.port}").resolve()
        (self.machine / "class/dmi/id").mkdir(parents=True, exist_ok=True)
        (self.machine / "class/dmi/id/product_uuid").write_text(f"{uuid.uuid4()}\n")
        self.boot_id = str(uuid.uuid4())
        (self.machine / "boot_id").write_text(f"{self.boot_id}\n")
        return self

    def collect(self, *flags, program=None, spool=True, scope=None):
        file = Path(f"collector-{self.port}.log")
        before = file.read_text().count("tracing as") if file.exists() else 0
        inside = []
        if self.machine:
            binds = (
                'mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && '
                'mount --bind "$0/class" /sys/class && exec "$@"'
            )
            inside = ["unshare", "--mount", "sh", "-c", binds, self.machine]
        self.collector = Process(
            file.stem, *inside, program or STITCH, "collect", f"--cluster={self.cluster.addresses}",
            *[f"--spool=spool-{self.port}"] * spool, f"--host={self.name}", f"--tier=t{self.port}",
            scope or f"--pid={self.server.pid}", "--ring-size=1M", *flags, group=self.port,
        )  # fmt: skip
        until(90, "the collector", lambda: self.collector.text().count("tracing as") > before)
        return self

    def cut(self):
        """Drops what its collector sends to the stitchers, in this namespace's own firewall."""
        chain = "chain out { type filter hook output priority 0; "
        rule = f"meta skgid {self.port} tcp dport 7400-7420 drop; }}"
        must("nft", "-f", "-", input=f"table ip cut{self.port} {{ {chain} {rule}; }}\n")

    def heal(self):
        must("nft", "delete", "table", "ip", f"cut{self.port}")

    def load(self, rate=20):
        def ask():
            while self._loading:
                link = http.client.HTTPConnection(self.ip, self.port, timeout=30)
                link.request("GET", "/orders")
                self.ports.append(link.sock.getsockname()[1])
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

    def made(self, begin, end):
        return sum(begin <= at < end for at in self.done)

    def events(self):
        """As its collectors logged at their ends."""
        return sum(map(int, re.findall(r"(\d+) events, \d+ lost", self.collector.text())))
