"""Stitchers as separate processes, on fixed ports of a script's own network."""

import http.client
import json
import subprocess
from collections import namedtuple

from tests.live.support.script import DIR, LAB, STITCH, run, spawn, until

RPC_PORT, ETCD_PORT, HTTP_PORT = 22000, 22100, 22200
Reply = namedtuple("Reply", "status body")


class Cluster:
    def __init__(self, nodes=3, memory="512M", disk="1G", flags=(), etcds=1, program=STITCH):
        self.program = program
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
        place = f"--data={DIR}/etcd{i}", f"--listen=127.0.0.1:{ETCD_PORT + 2 * i}"
        command = [STITCH, "etcd", *place, f"--members={self.members}", *flags]
        self.etcd[i] = spawn(command, f"etcd{i}")

    def start(self, i):
        """Its group is its port, by which `cut` tells its packets from the others'."""
        command = [self.program, "serve", f"--data={self.data(i)}", f"--listen={self.addr(i)}"]
        command += [f"--http=127.0.0.1:{HTTP_PORT + i}", *self.flags]
        command += [f"--etcd={self.members}"] if self.members else []
        self.node[i] = spawn(command, f"node{i}", group=RPC_PORT + i)

    def get(self, i, path, timeout=20):
        """The status is 0 if there was no reply."""
        link = http.client.HTTPConnection("127.0.0.1", HTTP_PORT + i, timeout=timeout)
        try:
            link.request("GET", path if path.startswith("/") else f"/api/v1/{path}")
            reply = link.getresponse()
            return Reply(reply.status, reply.read().decode())
        except (OSError, http.client.HTTPException) as error:
            return Reply(0, repr(error))
        finally:
            link.close()

    def json(self, i, path):
        status, body = self.get(i, path)
        return json.loads(body) if status == 200 else None

    def lines(self, i, path):
        status, body = self.get(i, path)
        return list(map(json.loads, body.splitlines())) if status == 200 else None

    def cli(self, command, *words, timeout=60):
        return run(STITCH, command, "--cluster", self.addrs, *words, timeout=timeout)

    def fleet(self, name, hosts, seconds, *flags):
        """Starts simulated hosts."""
        size = f"--hosts={hosts}", f"--seconds={seconds}", f"--prefix={name}-", "--threads=2"
        seed = [] if "--seed" in flags else [f"--seed={sum(name.encode())}"]
        return spawn([LAB, "fleet", f"--cluster={self.addrs}", *size, *seed, *flags], name)

    def collect(self, host, *command, flags=()):
        place = f"--cluster={self.addrs}", f"--host={host}", f"--spool={DIR}/spool-{host}"
        return spawn(
            [self.program, "collect", *place, "--ring-size=256K", *flags, "--", *command], host
        )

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
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
