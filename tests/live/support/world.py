"""A cluster in namespaces of its own, with link faults, a traced three-tier application and its
client.
"""

import ctypes
import http.client
import json
import os
import signal
import subprocess
import sys
import threading
import time

from lab.rig.programs import STITCH, STITCH_LAB
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

# The stitchers and the broker are at ME. The client and each traced host have network namespaces of
# their own.
ME, CLIENT = "10.77.0.1", "172.31.9.9"
subprocess.run(
    (
        f"ip link add br0 address 02:00:00:00:00:01 type bridge && ip addr add {ME}/16 dev br0 &&"
        " ip link set br0 up"
    ),
    shell=True,
    check=True,
)
HERE, DIR, T0 = os.path.dirname(os.path.abspath(__file__)), os.getcwd(), time.time()
S, LAB, CONTROL = STITCH, STITCH_LAB, os.environ.get("CONTROL") == "1"
SECOND, WINDOW, TAP, SENDERS, MOST_NODES = 10**9, 5 * 10**8, 23999, 23000, 10
KILL, TERM, STOP, CONT = signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP, signal.SIGCONT
HOSTS = {
    "web-1": "10.77.1.1",
    "web-2": "10.77.1.2",
    "api-1": "10.77.2.1",
    "api-2": "10.77.2.2",
    "db-1": "10.77.3.1",
    "worker-1": "10.77.4.1",
}
TWO_HOSTS = ["web-1", "db-1"]
PROCS, _lock = [], threading.RLock()


def log(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def aligned(ns):
    return ns // WINDOW * WINDOW


def err(p):
    return open(f"{DIR}/{p.name}.log").read()


def out(p):
    return open(f"{DIR}/{p.name}.out").read()


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def span(begin, end):
    return f"{begin // 10**6}..{end // 10**6}"


def both(pairs):
    return pairs + [(b, a) for a, b in pairs]


def read_lines(name):
    return [json.loads(line) for line in open(f"{DIR}/{name}") if line.endswith("\n")]


def children_in(path):
    with open(path) as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0


def spawn(command, name, pids=None, **how):
    if pids:
        children_in(pids)
    p = subprocess.Popen(
        [str(c) for c in command],
        stdout=open(f"{DIR}/{name}.out", "ab"),
        stderr=open(f"{DIR}/{name}.log", "ab"),
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        **how,
    )
    if pids:
        children_in("/proc/1/ns/pid")
    p.name = name
    PROCS.append(p)
    return p


def kill(p, sig=KILL):
    if p.poll() is None:
        try:
            os.killpg(p.pid, sig) if sig != TERM else p.terminate()
        except ProcessLookupError:
            pass
        if sig in (KILL, TERM):
            p.wait()


def finish(code):
    for p in reversed(PROCS):
        kill(p)
    sys.stdout.flush()
    os._exit(code)


def void(why):
    print("VOID:", why)
    finish(RIG_FAILED)


def verdict(ok, expected, got):
    print(f"{'HELD' if ok else 'BROKEN'}: expected {expected}; got {got}")
    finish(HELD if ok else BROKEN)


sys.excepthook = lambda *trouble: (sys.__excepthook__(*trouble), finish(RIG_FAILED))
signal.signal(TERM, lambda *_: finish(RIG_FAILED))


def run(*command, timeout=60):
    try:
        return subprocess.run(
            [str(c) for c in command],
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, 124, "", "timed out")


def until(condition, limit, step=0.1):
    deadline = time.time() + limit
    while not (value := condition()) and time.time() < deadline:
        time.sleep(step)
    return value


class World:
    """Stitchers are n0, n1, .., etcd's members e0 to e2, and senders have their own names. nft
    tells them apart by group id. With `apart` each traced host has a PID namespace too, like a
    machine. Otherwise they are containers on one, traced by --pid.
    """

    def __init__(self, n=3, zones=0, etcds=3, memory="512M", disk="1G", flags=(), apart=True):
        nft(
            "table ip w { chain origin { type filter hook output priority -150; }\nchain cuts { }\n"
            " chain here { type filter hook input priority 0; jump cuts; }\n chain away { type"
            " filter hook postrouting priority 0; oifname br0 jump cuts; }\nchain far { type filter"
            " hook prerouting priority -150; }\n chain fartap { type nat hook prerouting priority"
            " -100; }\n chain tap { type nat hook output priority -100; }\n }"
        )
        groups = [
            *range(22000, 22000 + MOST_NODES),
            22100,
            22102,
            22104,
            *range(SENDERS, SENDERS + 200),
            TAP,
        ]
        nft(
            "add rule ip w origin ct state new ct mark set meta skgid map { %s }"
            % ", ".join(f"{g} : {g}" for g in groups)
        )
        self.cuts, self.gids, self.node, self.etcd, self.apps, self.collectors, self.zones = (
            {},
            {"tap": TAP},
            {},
            {},
            {},
            {},
            zones,
        )
        self.nets, self.pids, self.names, self.apart = {}, {}, {}, apart
        self.flags = ["--insecure", "--memory", memory, "--disk", disk, *flags]
        self.members, self.addrs = ",".join(
            f"127.0.0.1:{22100 + 2 * e}" for e in range(etcds)
        ), ",".join(map(self.addr, range(n)))
        for e in range(etcds):
            self.start_etcd(e, "--bootstrap")
        for i in range(n):
            self.start(i)
        until(
            lambda: all(
                (st := self.status(i))
                and sum(x["live"] for x in st["nodes"]) == n
                and self.ask(i, "/readyz")[0] == 200
                for i in range(n)
            ),
            60,
        ) or void("no cluster")

    def addr(self, i):
        return f"{ME}:{22000 + i}"

    def data(self, i):
        return f"{DIR}/node{i}"

    def zone(self, i):
        return f"z{i % self.zones}"

    def cli(self, command, *rest, timeout=60):
        return run(S, command, "--insecure", "--cluster", self.addrs, *rest, timeout=timeout)

    def status(self, i):
        return self.json(i, "status", 3)

    def start_etcd(self, e, *flags):
        self.etcd[e] = spawn(
            [
                S,
                "etcd",
                "--data",
                f"{DIR}/etcd{e}",
                "--listen",
                f"127.0.0.1:{22100 + 2 * e}",
                "--members",
                self.members,
                *flags,
            ],
            f"etcd{e}",
            group=22100 + 2 * e,
        )

    def start(self, i):
        self.node[i] = spawn(
            [
                S,
                "serve",
                "--data",
                self.data(i),
                "--listen",
                self.addr(i),
                "--http",
                f"127.0.0.1:{22200 + i}",
                *self.flags,
                *(["--etcd", self.members] if self.members else []),
                *(["--zone", self.zone(i)] if self.zones else []),
            ],
            f"node{i}",
            group=22000 + i,
        )

    def sender(self, name, *command):
        return spawn(
            command,
            name,
            self.pids.get(name),
            group=self.gids.setdefault(name, SENDERS + len(self.gids)),
        )

    def fleet(self, name, hosts, seconds, *flags):
        return self.sender(
            name,
            LAB,
            "fleet",
            "--insecure",
            "--cluster",
            self.addrs,
            "--hosts",
            hosts,
            "--seconds",
            seconds,
            "--prefix",
            name + "-",
            "--threads",
            1,
            *flags,
        )

    def inside(self, host):
        """The prefix of a command that runs in the host's network namespace."""
        if host not in self.nets:
            holder, link = (
                spawn(
                    [
                        "unshare",
                        "--net",
                        *["--pid", "--mount-proc", "--kill-child"] * self.apart,
                        "sh",
                        "-c",
                        "echo ready; exec sleep infinity",
                    ],
                    "net-" + host,
                ),
                f"v{len(self.nets)}",
            )
            until(lambda: out(holder), 20, 0.01)
            self.nets[host] = [
                "nsenter",
                f"--net=/proc/{holder.pid}/ns/net",
                *[f"--mount=/proc/{holder.pid}/ns/mnt"] * self.apart,
            ]
            if self.apart:
                self.pids[host] = f"/proc/{holder.pid}/ns/pid_for_children"
            subprocess.run(
                (
                    f"ip link add {link} type veth peer name eth0 netns {holder.pid} && ip link set"
                    f" {link} master br0 up"
                ),
                shell=True,
                check=True,
            )
            subprocess.run(
                [
                    *self.nets[host],
                    "sh",
                    "-c",
                    (
                        f"ip link set lo up && ip addr add {HOSTS.get(host, CLIENT)}/16 dev eth0 &&"
                        " ip link set eth0 up && ip route add default dev eth0"
                    ),
                ],
                check=True,
            )
            nft(
                f"add rule ip w far ct state new ip saddr {HOSTS.get(host, CLIENT)} ct mark set"
                f" {self.gids.setdefault(host, SENDERS + len(self.gids))}"
            )
        return self.nets[host]

    def collect(self, host, *flags):
        self.collectors[host] = self.sender(
            host,
            *self.inside(host),
            S,
            "collect",
            "--insecure",
            "--cluster",
            self.addrs,
            "--host",
            self.names.get(host, host),
            "--tier",
            host.split("-")[0],
            "--name-routes",
            "--spool",
            f"{DIR}/spool-{host}",
            *([] if self.apart else ["--pid", self.apps[host].pid]),
            *flags,
        )

    def trace(self, hosts=HOSTS, flags=()):
        """Starts the application, and a collector for each of its hosts."""
        if any(host.startswith("worker") for host in hosts) and "broker" not in self.apps:
            self.apps["broker"] = spawn(
                [
                    "redis-server",
                    "--bind",
                    ME,
                    "--protected-mode",
                    "no",
                    "--save",
                    "",
                    "--dir",
                    DIR,
                ],
                "broker",
            )
            until(lambda: "Ready to accept" in out(self.apps["broker"]), 20) or void(
                "no redis-server"
            )
        for host in hosts:
            role = (
                ["work", HOSTS[host], DIR + "/jobs.jsonl"]
                if host.startswith("worker")
                else ["serve", HOSTS[host]]
            )
            self.apps[host] = self.apps.get(host) or spawn(
                [*self.inside(host), sys.executable, "-B", HERE + "/world_app.py", *role],
                "app-" + host,
                self.pids.get(host),
            )
        until(lambda: all(out(self.apps[host]) for host in hosts), 20) or void("no application")
        for host in hosts:
            self.collect(host, *flags)
        until(
            lambda: (st := self.status(min(self.node)))
            and {h["host"] for h in st["hosts"] if h["progress_ns"]} >= set(hosts)
            and all("tracing as" in err(self.collectors[host]) for host in hosts),
            90,
        ) or void("no collectors")

    def client(self, seconds, seed=1, rate=40, shape="calm", hosts=HOSTS):
        return spawn(
            [
                *self.inside("outside"),
                sys.executable,
                "-B",
                HERE + "/world_app.py",
                "load",
                DIR + "/client.jsonl",
                seconds,
                seed,
                rate,
                shape,
                *(f"{h}={HOSTS[h]}" for h in hosts),
            ],
            "client",
        )

    def export(self, name, port, *flags, flaky=0):
        """An exporter, and a receiver that writes NAME.jsonl."""
        receiver = spawn(
            [
                sys.executable,
                "-B",
                HERE + "/world_app.py",
                "receive",
                f"{DIR}/{name}.jsonl",
                port,
                flaky,
            ],
            name + "-receiver",
        )
        until(lambda: out(receiver), 20)
        return self.exporter(name, port, *flags)

    def exporter(self, name, port, *flags):
        return spawn(
            [
                S,
                "otlp",
                "--insecure",
                "--cluster",
                self.addrs,
                "--endpoint",
                f"http://127.0.0.1:{port}",
                *flags,
            ],
            name,
        )

    def _who(self, name):
        if name in self.gids:
            return self.gids[name], None
        first = 22000 + int(name[1:]) if name[0] == "n" else 22100 + 2 * int(name[1:])
        return first, f"{first}-{first + 1}" if name[0] == "e" else str(first)

    def cut(self, key, pairs, calls_only=False):
        """Drops each packet from a to b; or with `calls_only`, only those of the connections that a
        made.
        """
        rules = []
        for a, b in pairs:
            (gid_a, ports_a), (gid_b, ports_b) = self._who(a), self._who(b)
            if ports_b:
                rules.append(
                    f"ct mark {gid_a} meta l4proto tcp ct original proto-dst {ports_b} ct direction"
                    " original drop"
                )
            if ports_a and not calls_only:
                rules.append(
                    f"ct mark {gid_b} meta l4proto tcp ct original proto-dst {ports_a} ct direction"
                    " reply drop"
                )
        with _lock:
            self.cuts[key] = rules
            self.heal(None)

    def heal(self, key):
        with _lock:
            self.cuts.pop(key, None)
            nft(
                "flush chain ip w cuts\n"
                + "".join(
                    f"add rule ip w cuts {rule}\n" for rules in self.cuts.values() for rule in rules
                )
            )

    def cut_host(self, host):
        self.cut(host, both([(host, f"n{i}") for i in range(MOST_NODES)]))

    def ask(self, i, path, timeout=10):
        """Code, body and Stitch-Note. A list that breaks off has code 0."""
        connection = http.client.HTTPConnection("127.0.0.1", 22200 + i, timeout=timeout)
        try:
            connection.request("GET", path if path[0] == "/" else "/api/v1/" + path)
            reply = connection.getresponse()
            return reply.status, reply.read().decode(), reply.getheader("Stitch-Note")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), None
        finally:
            connection.close()

    def lines(self, i, path, timeout=20):
        code, body, _ = self.ask(i, path, timeout)
        return [json.loads(line) for line in body.splitlines()] if code == 200 else None

    def json(self, i, path, timeout=20):
        return (self.lines(i, path, timeout) or [None])[0]

    def final_past(self, ns, limit=40, i=0):
        return until(
            lambda: (st := self.status(i)) and (st["final_before_ns"] or 0) >= ns, limit, 0.2
        )


def under_load(seconds, n=3, **how):
    """A world of TWO_HOSTS, and its client, which has run for 6 s."""
    w = World(n, **{"etcds": 1, **how})
    w.trace(TWO_HOSTS)
    client = w.client(seconds, rate=20, hosts=TWO_HOSTS)
    time.sleep(6)
    return w, client


def final_after(w, client):
    client.wait()
    return w.final_past(time.time_ns(), 30)


def made_so_far():
    return len(read_lines("client.jsonl"))
