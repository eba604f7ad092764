"""What tracing costs, on a machine too noisy for whole runs to tell. The load runs on while each
collector is put on its tracepoints for a short slice, which is compared with the untraced slices on
both sides of it."""

import argparse
import bisect
import json
import os
import random
import re
import shlex
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from lab.overhead.__main__ import show
from lab.overhead.tracers import cpu_ns, family
from lab.overhead.workloads import Workload, nginx, payments
from lab.rig.programs import STITCH

SETTLING = 0.05  # Seconds after a switch.


@dataclass
class Slice:
    name: str
    begin: int
    end: int
    figures: dict[str, float]


class Collector:
    """`stitch record`, which traces only within `tracing`."""

    def __init__(self, command: str, pid: int, scratch: Path) -> None:
        program, *flags = shlex.split(command)
        self.process = subprocess.Popen(
            [program, "record", "--output=/dev/null", f"--pid={pid}", *flags],
            env=os.environ | {"LD_PRELOAD": str(scratch / "switch.so")},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            bufsize=0,
        )
        assert self.process.stderr
        if b"tracing as" not in (first := self.process.stderr.readline()):
            raise RuntimeError(first + self.process.stderr.read())
        self._switch(b"0")

    def _switch(self, order: bytes) -> None:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(order)
        if self.process.stdout.read(1) != order:
            raise RuntimeError("the collector has ended")

    @contextmanager
    def tracing(self) -> Iterator[None]:
        self._switch(b"1")
        yield
        self._switch(b"0")


def replies(pids: Sequence[int]) -> int:
    """nginx sends each with one writev, and uses other calls toward memcached."""
    counts = [
        re.findall(r"syscw: (\d+)", Path(f"/proc/{pid}/io").read_text())[0]
        for pid in pids
        if Path(f"/proc/{pid}/comm").read_text() == "nginx\n"
    ]
    return sum(map(int, counts))


def take(name: str, servers: Sequence[int], tracer: Sequence[int], seconds: float) -> Slice:
    time.sleep(SETTLING)
    before = time.time_ns(), replies(servers), cpu_ns(servers), cpu_ns(tracer)
    time.sleep(seconds)
    after = time.time_ns(), replies(servers), cpu_ns(servers), cpu_ns(tracer)
    nanos, count, cpu, own = (late - early for early, late in zip(before, after))
    figures = {"cpu": cpu / max(count or nanos, 1), "own": own / nanos}
    return Slice(name, before[0], after[0], figures | ({"rate": count / nanos} if count else {}))


def add_latencies(slices: Sequence[Slice], truth: Path) -> None:
    lines = [json.loads(line) for line in truth.read_text().splitlines()]
    calls = sorted((c["start_ns"], c["latency_ns"]) for c in lines if c["type"] == "client")
    for one in slices:
        first, last = (bisect.bisect(calls, (edge,)) for edge in (one.begin, one.end))
        if latencies := sorted(latency for _, latency in calls[first:last]):
            one.figures["p50"] = latencies[len(latencies) // 2]
            one.figures["p99"] = latencies[len(latencies) * 99 // 100]


def run(workload: Workload, options: argparse.Namespace, scratch: Path) -> list[Slice]:
    with ExitStack() as stack:
        idle = stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE))
        collectors = {}
        for command in options.collectors:
            targets = {command: workload.root, f"{command}, as a neighbour": idle.pid}
            for name, pid in list(targets.items())[: 1 + options.neighbour]:
                collectors[name] = Collector(command, pid, scratch)
                stack.callback(collectors[name].process.kill)
        logs = [] if workload.load[0] == "wrk" else [f"--truth={scratch}"]
        load = subprocess.Popen([*workload.load, *logs], stdout=subprocess.DEVNULL)
        stack.callback(load.kill)
        end = time.monotonic() + options.seconds
        time.sleep(1)
        servers = family(workload.root)
        slices = [take("none", servers, [], options.slice)]
        while time.monotonic() < end:
            for name in random.sample(list(collectors), len(collectors)):
                with collectors[name].tracing():
                    own = family(collectors[name].process.pid)
                    slices.append(take(name, servers, own, options.slice))
                slices.append(take("none", servers, [], options.slice))
        load.wait()
    if logs:
        add_latencies(slices, scratch / "load.truth.jsonl")
    return slices


def report(slices: Sequence[Slice]) -> None:
    labels = {"rate": "throughput", "cpu": "servers' CPU a request", "p50": "p50", "p99": "p99"}
    for name in sorted({one.name for one in slices} - {"none"}):
        print(f" {name}")
        trios = [
            [one.figures for one in slices[at - 1 : at + 2]]
            for at in range(len(slices))
            if slices[at].name == name
        ]
        for figure, label in labels.items():
            values = [
                [one[figure] for one in t] for t in trios if all(one.get(figure) for one in t)
            ]
            if values:
                show(
                    f"change in {label}", [100 * (2 * b / (a + c) - 1) for a, b, c in values], " %"
                )
        show("the collector's process, of one CPU", [100 * t[1]["own"] for t in trios], " %")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.slices", description=__doc__)
    parser.add_argument("collectors", nargs="*", default=[STITCH], help="a build, and its flags")
    parser.add_argument("--seconds", type=int, default=120, help="of each workload")
    parser.add_argument("--slice", type=float, default=0.12, help="in seconds")
    parser.add_argument("--neighbour", action="store_true", help="also trace only an idle process")
    parser.add_argument("--only", default="", help="a pattern for the workloads' names")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        scratch, source = Path(folder), Path(__file__).with_name("switch.c")
        build = ["clang-19", "-O2", "-shared", "-fPIC", str(source), "-o", f"{scratch}/switch.so"]
        subprocess.run(build, check=True)
        seconds = options.seconds + 1 + len(options.collectors) * 2  # The last round runs over.
        workloads = {
            "nginx with a constant reply, saturated": nginx(scratch, seconds, "/constant", 1),
            "nginx and memcached, saturated": nginx(scratch, seconds, "/cached", 1),
            "payments at a fixed rate": payments(scratch, seconds, 3550),
        }
        for title, starting in workloads.items():
            if re.search(options.only, title):
                print(title, flush=True)
                with starting as workload:
                    report(run(workload, options, scratch))


if __name__ == "__main__":
    main()
