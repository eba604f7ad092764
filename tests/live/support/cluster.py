"""Stitchers as separate processes, on fixed ports of a script's own network."""

import json
from pathlib import Path

from lab.rig.api import get
from lab.rig.hosts import collect_command
from lab.rig.members import etcd_member, stitcher
from lab.rig.network import nft
from tests.live.support.script import DIR, LAB, STITCH, run, spawn, until

RPC_PORT, ETCD_PORT, HTTP_PORT = 22000, 22100, 22200


def http(i):
    return f"127.0.0.1:{HTTP_PORT + i}"


class Cluster:
    def __init__(
        self, nodes=3, memory="512M", disk="1G", flags=(), etcds=1, program=STITCH, zones=0
    ):
        self.program, self.zones = program, zones
        self.flags = [f"--memory={memory}", f"--disk={disk}", *flags]
        self.members = ",".join(f"127.0.0.1:{ETCD_PORT + 2 * i}" for i in range(etcds))
        self.addrs = ",".join(map(self.addr, range(nodes)))
        self.etcd, self.node = {}, {}
        for i in range(etcds):
            self.start_etcd(i, "--bootstrap")
        for i in range(nodes):
            self.start(i)
        until(lambda: self.ready(nodes), 60, "the cluster")

    def ready(self, nodes):
        status = self.json(0, "status") or {"nodes": []}
        return sum(node["live"] for node in status["nodes"]) == nodes and all(
            self.get(i, "/readyz").status == 200 for i in range(nodes)
        )

    def addr(self, i):
        return f"127.0.0.1:{RPC_PORT + i}"

    def data(self, i):
        return f"{DIR}/node{i}"

    def start_etcd(self, i, *flags):
        place = Path(DIR, f"etcd{i}"), f"127.0.0.1:{ETCD_PORT + 2 * i}"
        self.etcd[i] = spawn(etcd_member(*place, self.members, *flags).command, f"etcd{i}")

    def start(self, i):
        """Its group is its port, by which `cut` tells its packets from the others'."""
        flags = [*self.flags, *([f"--etcd={self.members}"] if self.members else [])]
        flags += [f"--zone=zone{i % self.zones}"] if self.zones else []
        node = stitcher(Path(self.data(i)), self.addr(i), http(i), *flags, program=self.program)
        self.node[i] = spawn(node.command, node.name, group=RPC_PORT + i)

    def get(self, i, path):
        return get(http(i), path, 20)

    def json(self, i, path):
        reply = self.get(i, path)
        return json.loads(reply.body) if reply.status == 200 else None

    def lines(self, i, path):
        return self.get(i, path).lines()

    def cli(self, command, *words, timeout=60):
        return run(STITCH, command, "--cluster", self.addrs, *words, timeout=timeout)

    def fleet(self, name, hosts, seconds, *flags):
        """Starts simulated hosts."""
        size = f"--hosts={hosts}", f"--seconds={seconds}", f"--prefix={name}-", "--threads=2"
        seed = [] if "--seed" in flags else [f"--seed={sum(name.encode())}"]
        return spawn([LAB, "fleet", f"--cluster={self.addrs}", *size, *seed, *flags], name)

    def collect(self, host, *command, flags=()):
        collect = collect_command(self.addrs, f"{DIR}/spool-{host}", host, program=self.program)
        return spawn([*collect, "--ring-size=256K", *flags, "--", *command], host)

    def seal_lag(self, status):
        return (status["now_ns"] - (status["final_before_ns"] or status["now_ns"])) / 1e9

    def late(self):
        """How many events came too late, once all up to now is final."""
        now = self.json(0, "status")["now_ns"]
        until(lambda: (self.json(0, "status")["final_before_ns"] or 0) > now, 60, "the seal")
        return until(lambda: self.json(0, "audit"), 20, "an audit")["unmatched"]["late"]

    def settle(self):
        def settled():
            audit = self.json(0, "audit")
            return audit and audit["caught_up"] and audit["open"] == 0 and audit

        return until(settled, 90, "every event to be settled")


def cut(i):
    """Drops all between a stitcher and the others or etcd. Clients still reach it."""
    rules = f"""table inet cut{i} {{ chain out {{ type filter hook output priority 0;
      meta skgid {RPC_PORT + i} tcp dport {RPC_PORT}-{HTTP_PORT - 1} drop
      meta skgid {RPC_PORT}-{ETCD_PORT - 1} tcp dport {RPC_PORT + i} drop
    }}
    }}"""
    nft(rules)
