"""A shop, a broker, workers and the bank that they call, each on a host of its own."""

import http.client
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from lab.queues.brokers import start_broker
from lab.rig.hosts import await_tracing
from lab.rig.network import free_address
from lab.rig.programs import ROOT, output
from lab.rig.usage import Process
from lab.rig.waiting import wait_until
from lab.suite.run import Run

SERVICES = "lab.queues.services"
SOURCES = Path(__file__).with_name("services")
CELERY = f"{sys.executable} -m celery -A {SERVICES}.tasks worker -c 3 --without-mingle -l info"
BY_HAND = f"{sys.executable} -m {SERVICES}.workers"


@dataclass(frozen=True)
class Shape:
    producer: str
    worker: str  # A command for the shell.
    broker: str = "redis"
    hosts: int = 1


SHAPES = {
    "celery": Shape("celery", CELERY),
    "celery_late": Shape("celery_late", CELERY),
    "celery_threads": Shape("celery", CELERY + " -P threads --prefetch-multiplier 1"),
    "rq": Shape("rq", "rq worker -u redis://$QUEUES_BROKER orders", hosts=3),
    "sidekiq": Shape("sidekiq", f"sidekiq -c 3 -q orders -r {SOURCES}/worker.rb"),
    "list_tasks": Shape("list", f"{BY_HAND} list_tasks"),
    "list_inline": Shape("list", f"{BY_HAND} list_inline | cat", hosts=3),
    "list_threads": Shape("list", f"{BY_HAND} list_threads"),
    "list_thread_each": Shape("list", f"{BY_HAND} list_thread_each"),
    "list_processes": Shape("list", f"{BY_HAND} list_processes"),
    "stream_batches": Shape("stream", f"{BY_HAND} stream_batches", hosts=3),
    "stream_threads": Shape("stream", f"{BY_HAND} stream_threads"),
    "go_each": Shape("list", "$QUEUES_GO each"),
    "go_pool": Shape("list", "$QUEUES_GO pool"),
    "go_relay": Shape("list", "$QUEUES_GO relay"),
    "amqp_inline": Shape("amqp", f"{BY_HAND} amqp_inline", "amqp", hosts=3),
    "amqp_go": Shape("amqp", "$QUEUES_GO amqp", "amqp"),
    "amqp_celery": Shape("celery_late", CELERY, "amqp"),
    "kafka_inline": Shape("kafka", f"{BY_HAND} kafka_inline", "kafka"),
    "kafka_native": Shape("kafka_native", f"{BY_HAND} kafka_native", "kafka"),
}


class Estate:
    def __init__(self, run: Run, shape: Shape, traced_broker: bool = False) -> None:
        self.run, self.orders = run, 0
        self.headers: dict[str, str] = {}
        self.truth = run.folder / "jobs.truth.jsonl"
        self.truth.touch()
        broker = start_broker(run, shape.broker, traced_broker)
        self.shop, bank = free_address(), free_address()
        settings = {"FOLDER": run.folder, "BROKER": broker, "BANK": bank, "SCHEME": shape.broker}
        if "QUEUES_GO" in shape.worker:
            settings["GO"] = self._build_go()
        self.environment = ["env", f"PYTHONPATH={ROOT}", "C_FORCE_ROOT=1"]
        self.environment += [f"QUEUES_{name}={value}" for name, value in settings.items()]
        servers = [*self.environment, sys.executable, "-m", f"{SERVICES}.servers"]
        run.serve("bank-1", "bank", bank, *servers, bank)
        run.serve("shop-1", "shop", self.shop, *servers, self.shop, shape.producer)
        self.workers = [self._start(f"settler-{n + 1}", shape.worker) for n in range(shape.hosts)]
        if "GO" in settings:
            run.await_probes("settler-1", "goroutines of")

    def _build_go(self) -> Path:
        program = self.run.scratch / "worker"
        go = ["env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go"]
        output(*go, "build", "-o", program, SOURCES / "worker.go")
        return program

    def _start(self, host: str, command: str) -> int:
        tracer = self.run.collector(host, "settler")
        shell = [*self.environment, "sh", "-c", command]
        collector = self.run.spawn(host, [*tracer, "--", *shell])
        await_tracing(self.run.folder / f"{host}.log")
        self.run.callback(self.kill, collector.pid)
        return collector.pid

    @staticmethod
    def kill(collector: int) -> None:
        """Ends the shell that the collector has started, and all under it."""
        doomed = Process(collector).children()[:1]
        for pid in doomed:
            doomed += Process(pid).children()
        for pid in doomed:
            os.kill(pid, signal.SIGKILL)

    def order(self, path: str = "/orders", seconds: float = 0.02, **more: object) -> None:
        self.orders += 1
        self._send(path, {"number": self.orders, "seconds": seconds, **more})

    def _send(self, path: str, order: dict[str, object]) -> None:
        shop = http.client.HTTPConnection(self.shop)
        shop.request("POST", path, json.dumps(order).encode(), self.headers)
        shop.getresponse().read()
        shop.close()

    def load(self, rate: float, length: float, seconds: float, path: str = "/orders") -> None:
        """Jobs take from half to one and a half times `seconds`."""
        start = time.monotonic()
        with ThreadPoolExecutor(8) as senders:
            for number in range(round(rate * length)):
                time.sleep(max(start + number / rate - time.monotonic(), 0))
                self.orders += 1
                own = round(seconds * self.run.random.uniform(0.5, 1.5), 4)
                senders.submit(self._send, path, {"number": self.orders, "seconds": own})

    def drain(self, jobs: int | None = None) -> None:
        wanted = self.orders if jobs is None else jobs
        wait_until(lambda: self.truth.read_text().count('"ran"') >= wanted, "the jobs", 90)
