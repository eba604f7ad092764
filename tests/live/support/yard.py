"""Stitchers under CPU quotas, for scripts about load and size. Quotas need the v1 cpu controller.

A script that is run by hand takes its sizes as `key=value`.
"""

import http.client
import json
import os
import random
import resource
import signal
import socket
import subprocess
import sys
import threading
import time

from lab.rig.programs import STITCH, STITCH_LAB
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

CONTROL, T0, DIR = os.environ.get("CONTROL") == "1", time.time(), os.getcwd()
LAB, NEVER = STITCH_LAB, float("inf")
PROCS, GROUPS, ENDING = [], [], threading.Lock()


def log(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def option(name, default):
    return next(
        (type(default)(a.split("=", 1)[1]) for a in sys.argv[1:] if a.startswith(name + "=")),
        default,
    )


def quantile(values, q):
    return sorted(values)[min(len(values) - 1, int(q * len(values)))] if values else NEVER


def sleep_until(when):
    time.sleep(max(0, when - time.time()))


def detach(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def text(p, kind="log"):
    return open(f"{DIR}/{p.name}.{kind}", errors="replace").read()


def finish(code):
    ENDING.acquire()
    for p in reversed(PROCS):
        kill(p)
    for group in GROUPS:
        try:
            os.rmdir(group)
        except OSError:
            pass
    os._exit(code)


def void(why):
    log("VOID:", why)
    finish(RIG_FAILED)


def verdict(*checks):
    """Each check is (holds, what was seen and what is needed)."""
    for holds, words in checks:
        log("held:  " if holds else "BROKEN:", words)
    finish(HELD if all(holds for holds, _ in checks) else BROKEN)


def deadline(seconds):
    detach(lambda: (time.sleep(seconds), void("the run took too long")))


sys.excepthook = lambda *trouble: (sys.__excepthook__(*trouble), finish(RIG_FAILED))
threading.excepthook = lambda a: ENDING.locked() or sys.excepthook(
    a.exc_type, a.exc_value, a.exc_traceback
)
signal.signal(signal.SIGTERM, lambda *_: finish(RIG_FAILED))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def spawn(command, name, group=None, **how):
    if group:
        command = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', group, *command]
    p = subprocess.Popen(
        [str(c) for c in command],
        stdout=open(f"{DIR}/{name}.out", "ab"),
        stderr=open(f"{DIR}/{name}.log", "ab"),
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        **how,
    )
    p.name, p.used = name, 0
    PROCS.append(p)
    return p


def kill(p, sig=signal.SIGKILL):
    if p.poll() is None:
        cpu(p)
        try:
            os.killpg(p.pid, sig)
        except ProcessLookupError:
            pass
        if sig == signal.SIGKILL:
            p.wait()


def cpu(p):
    try:
        if p.returncode is None:
            p.used = time.clock_gettime((~p.pid << 3) | 2)
    except OSError:
        pass
    return p.used


def resident_mb(p, key="VmRSS"):
    try:
        return next(
            int(line.split()[1]) >> 10
            for line in open(f"/proc/{p.pid}/status")
            if line.startswith(key)
        )
    except (OSError, StopIteration):
        return 0


def until(condition, limit, step=0.25):
    end = time.time() + limit
    while not (value := condition()) and time.time() < end:
        time.sleep(step)
    return value


class Cluster:
    """Stitchers with default flags but for `flags`, and one etcd member. With `cores`, each
    stitcher has that CPU quota.
    """

    def __init__(self, count=3, flags=(), cores=None):
        self.flags, self.cores, self.node, self.gone, self.networks = list(flags), cores, {}, [], 0
        self.dice = random.Random(seed := option("seed", random.randrange(10**6)))
        log("seed", seed)
        self.etcd = spawn(
            [
                STITCH,
                "etcd",
                "--data",
                DIR + "/etcd",
                "--listen",
                "127.0.0.1:22100",
                "--members",
                "127.0.0.1:22100",
                "--bootstrap",
            ],
            "etcd",
        )
        self.addrs = ",".join(f"127.0.0.1:{23000 + i}" for i in range(count))
        for i in range(count):
            self.start(i)
        status = until(
            lambda: (st := self.json(0, "status"))
            and sum(x["live"] for x in st["nodes"]) == count
            and st,
            60,
        ) or void("the cluster did not start")
        # The first coordinates.
        self.order = [
            int(x["address"].split(":")[1]) - 23000
            for x in sorted(status["nodes"], key=lambda x: x["id"])
        ]
        self.asked = self.order[1]

    def group(self, i):
        path = f"/sys/fs/cgroup/cpu/yard-{os.path.basename(DIR)}-{i}"
        if path not in GROUPS:
            os.mkdir(path)
            GROUPS.append(path)
        return path

    def quota(self, cores):
        self.cores = cores
        for i in self.node:
            self._limit(i)

    def _limit(self, i):
        for key, value in ("cpu.cfs_period_us", 20000), (
            "cpu.cfs_quota_us",
            max(1000, int(20000 * self.cores)),
        ):
            with open(f"{self.group(i)}/{key}", "w") as file:
                file.write(str(value))

    def start(self, i):
        if self.cores:
            self._limit(i)
        if i in self.node:
            self.gone.append(self.node[i])
        self.node[i] = spawn(
            [
                STITCH,
                "serve",
                "--data",
                f"{DIR}/node{i}",
                "--listen",
                f"127.0.0.1:{23000 + i}",
                "--http",
                f"127.0.0.1:{24000 + i}",
                "--etcd",
                "127.0.0.1:22100",
                *self.flags,
            ],
            f"node{i}",
            self.cores and self.group(i),
        )

    def ask(self, i, path, timeout=20):
        """The status, the body, the note and the seconds taken."""
        began, connection = time.time(), http.client.HTTPConnection(
            "127.0.0.1", 24000 + i, timeout=timeout
        )
        try:
            connection.request("GET", path if path[0] == "/" else "/api/v1/" + path)
            reply = connection.getresponse()
            return (
                reply.status,
                reply.read().decode(),
                reply.getheader("Stitch-Note"),
                time.time() - began,
            )
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), None, time.time() - began
        finally:
            connection.close()

    def lines(self, i, path, timeout=20):
        code, body, *_ = self.ask(i, path, timeout)
        return [json.loads(line) for line in body.splitlines()] if code == 200 else None

    def json(self, i, path, timeout=20):
        return (self.lines(i, path, timeout) or [None])[0]

    def status(self):
        return self.json(self.asked, "status", 5)

    def cpu(self):
        return sum(map(cpu, [*self.node.values(), *self.gone]))

    def logged(self, words):
        return sum(text(p).count(words) for p in self.node.values())

    def fleet(self, name, hosts, seconds, rate, *flags, network=None):
        """Simulated hosts NAME-gateway-1 and so on. Within a tier, the busiest has four times the
        load of the quietest.
        """
        if network is None:
            network, self.networks = self.networks % 64, self.networks + 1
        defaults = {"--threads": 1, "--incident": "none", "--seed": self.dice.randrange(10**9)}
        p = spawn(
            [
                LAB,
                "fleet",
                "--cluster",
                self.addrs,
                "--hosts",
                hosts,
                "--seconds",
                seconds,
                "--rate",
                int(rate),
                "--prefix",
                name + "-",
                "--network",
                network,
                *flags,
                *(x for pair in defaults.items() if pair[0] not in flags for x in pair),
            ],
            name,
        )
        p.network = network
        return p


def guard(limit_mb=20000):
    """Ends the run if its processes together pass that much memory."""
    while True:
        if sum(resident_mb(p) for p in PROCS[:] if p.poll() is None) > limit_mb:
            void("too much memory")
        time.sleep(0.5)


detach(guard)


def build_app():
    if subprocess.run(
        [
            "cc",
            "-O1",
            "-pthread",
            "-o",
            DIR + "/app",
            os.path.dirname(os.path.abspath(__file__)) + "/yard_app.c",
        ]
    ).returncode:
        void("no C compiler")
    return DIR + "/app"


def collect(cluster, host, command, *flags):
    """A real collector that traces one command."""
    p = spawn(
        [
            STITCH,
            "collect",
            "--cluster",
            cluster.addrs,
            "--host",
            host,
            "--spool",
            f"{DIR}/spool-{host}",
            *flags,
            "--",
            *command,
        ],
        host,
    )
    until(lambda: "tracing as host" in text(p) or p.poll() is not None, 60)
    if p.poll() is not None or "tracing as host" not in text(p):
        void(f"the collector of {host} did not start: {text(p)[-300:]}")
    time.sleep(0.5)
    return p


class Client:
    """One connection. `get` gives the request's start and its latency in seconds."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port))

    def get(self, path, us=0, status=200):
        began = time.time()
        self.socket.sendall(
            f"GET {path} HTTP/1.1\r\nHost: x\r\nX-Us: {us}\r\nX-Status: {status}\r\n\r\n".encode()
        )
        if not self.socket.recv(1000):
            raise OSError("closed")
        return began, time.time() - began


def final_past(cluster, when, limit=90):
    return until(
        lambda: ((cluster.status() or {}).get("final_before_ns") or 0) / 1e9 > when, limit
    ) or void("results did not become final")


class Watch:
    """What a client sees: the age of the newest window with `enough` requests, and that of the
    newest final one.
    """

    def __init__(self, cluster, enough):
        self.cluster, self.enough, self.samples, self.failed, self.status = (
            cluster,
            enough,
            [],
            0,
            None,
        )
        self.newest = self.final = time.time() - 2
        self.moved = time.time()
        for work in self._windows, self._status, self._sample:
            detach(work)

    def _windows(self):
        while True:
            windows = self.cluster.lines(
                self.cluster.asked,
                f"windows?range={max(self.newest, time.time() - 150) - .5:.1f}..now",
                5,
            )
            self.failed += windows is None
            self.newest = max(
                [self.newest]
                + [w["end_ns"] / 1e9 for w in windows or [] if w["requests"] >= self.enough]
            )
            time.sleep(0.23)

    def _status(self):
        while True:
            if status := self.cluster.status():
                self.status, final = status, (status["final_before_ns"] or 0) / 1e9
                if final > self.final:
                    self.final, self.moved = final, time.time()
            time.sleep(0.9)

    def _sample(self):
        while True:
            now = time.time()
            self.samples.append((now, now - self.newest, now - self.final, now - self.moved))
            time.sleep(0.05)

    def _column(self, k, begin, end):
        return [row[k] for row in self.samples[:] if begin <= row[0] < end]

    def ages(self, begin=0, end=NEVER):
        return self._column(1, begin, end)

    def lag(self):
        return time.time() - self.final

    def final_again(self, since, under=5):
        """Seconds from `since` until final results stayed under so many seconds old."""
        rows = [row for row in self.samples[:] if row[0] >= since]
        return (
            NEVER
            if rows[-1][2] >= under
            else max([row[0] - since for row in rows if row[2] >= under], default=0)
        )

    def follow(self, seconds, step=10, more=lambda: ""):
        """Logs a line every `step` seconds."""
        end, c = time.time() + seconds, self.cluster
        while end - time.time() > 0.5:
            began, used = time.time(), c.cpu()
            time.sleep(min(step, end - began))
            cores, st, live = (
                (c.cpu() - used) / (time.time() - began),
                self.status or {},
                [p for p in c.node.values() if p.poll() is None],
            )
            log(
                f"answers {max(self.ages(began), default=0):.1f} s old, final {self.lag():.0f} s,",
                f"{cores / c.cores / len(live):.0%} busy," if c.cores else f"{cores:.2f} cores,",
                (
                    f"disk {sum(x.get('disk_bytes') or 0 for x in st.get('nodes', [])) >> 20} MB,"
                    f" resident {max(map(resident_mb, live))} MB, seal waits for"
                    f" {st.get('seal_waits_for')},"
                ),
                f"{sum(bool(h.get('slowed')) for h in st.get('hosts', []))} slowed",
                *[k for k in ("overloaded", "old_windows_first", "repairing") if st.get(k)],
                *["disk_full"] * any(x.get("disk_full") for x in st.get("nodes", [])),
                more(),
            )
