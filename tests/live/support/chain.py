"""A cluster that traces chain_app.py, with collectors that can be paused or cut off."""

import json
import sys
from pathlib import Path

from lab.rig.network import nft
from tests.live.support.cluster import Cluster
from tests.live.support.script import STITCH, err, out, spawn, until

CHAIN_APP = Path(__file__).with_name("chain_app.py")
HOSTS = {"web-1": "127.0.1.1", "web-2": "127.0.1.2", "api-1": "127.0.2.1", "db-1": "127.0.3.1"}
SECOND, WINDOW = 10**9, 5 * 10**8


def aligned(ns):
    return ns // WINDOW * WINDOW


def span(begin, end):
    return f"{begin // 10**6}..{end // 10**6}"


def made_by_client():
    return [json.loads(line) for line in Path("client.jsonl").read_text().splitlines()]


def group_of(host):
    """By which `cut_host` tells a collector's connections from the others'."""
    return 23000 + list(HOSTS).index(host)


class Chain(Cluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.apps, self.collectors = {}, {}

    def serve(self, host, *command):
        """Starts a server, which prints a line once it listens."""
        command = command or (CHAIN_APP, "serve", HOSTS[host])
        self.apps[host] = spawn([sys.executable, "-B", *command], f"app-{host}")
        until(lambda: out(self.apps[host]), 20, host)

    def attach(self, host, *flags, name=None):
        place = f"--cluster={self.addrs}", f"--spool=spool-{host}", f"--pid={self.apps[host].pid}"
        names = f"--host={name or host}", f"--tier={host.split('-')[0]}", "--name-routes"
        command = STITCH, "collect", *place, *names, *flags
        self.collectors[host] = spawn(command, host, group=group_of(host))

    def await_collectors(self):
        def tracing():
            return all("tracing as" in err(each) for each in self.collectors.values())

        until(tracing, 90, "the collectors")

    def trace(self, hosts, flags=()):
        def reporting():
            status = self.json(0, "status") or {"hosts": []}
            return {each["host"] for each in status["hosts"] if each["progress_ns"]} >= set(hosts)

        for host in hosts:
            self.serve(host)
        for host in hosts:
            self.attach(host, *flags)
        self.await_collectors()
        until(reporting, 90, "every host to report")

    def client(self, seconds, hosts, rate, seed=1, shape="calm"):
        places = [f"{host}={HOSTS[host]}" for host in hosts]
        load = "load", "client.jsonl", seconds, seed, rate, shape, *places
        return spawn([sys.executable, "-B", CHAIN_APP, *load], "client")

    def cut_host(self, host):
        """Drops all between its collector and the stitchers."""
        nft(
            f"""table ip cut {{ chain out {{ type filter hook output priority 0;
              meta skgid {group_of(host)} ct mark set 1
              ct mark 1 drop
            }}
            }}"""
        )

    def heal(self):
        nft("delete table ip cut")
