"""A shop, Redis, three workers and a bank, with real collectors. They log what they did."""

import contextlib
import http.client
import json
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from lab.rig.hosts import await_tracing
from lab.rig.network import free_address, is_listening, port_of
from lab.rig.programs import ROOT
from lab.witness.history import SECOND, Entry, read
from lab.witness.stage import Client, Stage

SHOP, BANK, WORKERS = "shop-1", "bank-1", ("settler-1", "settler-2", "settler-3")
LOG = "jobs.truth.jsonl"
# From which second on: orders a second, and the seconds that each job takes.
PHASES = {0: (20, 0.04), 35: (20, 0.3), 45: (20, 0.04), 150: (120, 0.04), 156: (20, 0.04)}
KEPT_AFTER = 180  # Seconds from an incident's end until it is stored.


class Shop:
    def __init__(self, stage: Stage, seed: int) -> None:
        self._stage, self._dice, self._orders = stage, random.Random(seed), 0
        self._shop, self._bank = f"{stage.ip}:17601", f"{stage.ip}:17602"
        # The workers' library calls 127.0.0.1.
        self._broker = free_address()
        redis = ["redis-server", "--bind", "127.0.0.1", "--port", str(port_of(self._broker))]
        stage.client("broker", [*redis, "--save", ""])
        stage.wait_for("Redis", lambda: is_listening(self._broker))
        self.collectors = [
            self._trace(SHOP, "servers", self._shop, "list"),
            self._trace(BANK, "servers", self._bank),
            *(self._trace(host, "workers", "list_inline") for host in WORKERS),
        ]
        for collector in self.collectors:
            await_tracing(collector.log)
        stage.wait_for("the servers", lambda: is_listening(self._shop) and is_listening(self._bank))

    def _trace(self, host: str, module: str, *arguments: str) -> Client:
        """The program outlives its collectors."""
        (folder := self._stage.folder / f"{host}-own").mkdir()
        (folder / LOG).touch()
        settings = {"FOLDER": folder, "BROKER": self._broker, "BANK": self._bank}
        command = ["env", f"PYTHONPATH={ROOT}", *(f"QUEUES_{k}={v}" for k, v in settings.items())]
        command += [sys.executable, "-m", f"lab.queues.services.{module}", *arguments]
        program = self._stage.client(folder.name, command)
        tier = host.partition("-")[0]
        return self._stage.collector(host, f"--tier={tier}", f"--pid={program.pid}")

    @contextlib.contextmanager
    def open(self, start: int, seconds: int) -> Iterator[None]:
        """The block ends once every order is settled and the logs are in the history."""
        with ThreadPoolExecutor() as pool:
            load = pool.submit(self._load, start, seconds)
            yield
            while not load.done():
                self._stage.wait(1)
        load.result()
        self._stage.wait_for("the jobs", lambda: len(self._logged(*WORKERS)) == self._orders)
        offset = time.time_ns() - time.monotonic_ns()
        logs = {"puts": self._logged(SHOP), "runs": self._logged(*WORKERS)}
        self._stage.history.add("logs", offset=offset, **logs)
        self._stage.wait(3)

    def _load(self, start: int, seconds: int) -> None:
        elapsed = 0.0
        with ThreadPoolExecutor(8) as clients:
            while elapsed < seconds:
                rate, length = PHASES[max(since for since in PHASES if since <= elapsed)]
                time.sleep(max(0, start / SECOND + elapsed - time.time()))
                self._orders += 1
                own = round(length * self._dice.uniform(0.5, 1.5), 4)
                clients.submit(self._order, {"number": self._orders, "seconds": own})
                elapsed += 1 / rate

    def _order(self, order: Entry) -> None:
        with contextlib.closing(http.client.HTTPConnection(self._shop)) as shop:
            shop.request("POST", "/orders", json.dumps(order).encode())
            shop.getresponse().read()

    def _logged(self, *hosts: str) -> list[Entry]:
        paths = {host: self._stage.folder / f"{host}-own" / LOG for host in hosts}
        return [line | {"host": host} for host, path in paths.items() for line in read(path)]
