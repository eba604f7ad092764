"""The whole cost of tracing the benchmark's workloads: what the servers and their collectors spend
on a request, beyond what the servers spend untraced. Builds take turns under a steady load."""

import argparse
import random
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

from lab.bench.inputs import WORKLOADS
from lab.overhead.__main__ import show
from lab.overhead.process import SETTLING
from lab.overhead.tracers import Stitch, cpu_ns, family
from lab.rig.programs import STITCH
from lab.suite import proxies
from lab.suite.run import Run

UNTRACED = ""  # In place of a build.


class Untraced(Run):
    def serve(self, host: str, tier: Optional[str], address: str, *command: object) -> str:
        return super().serve(host, None, address, *command)

    def await_probes(self, host: str, subject: str) -> None:
        """There are none yet."""


def cores_in_use(run: Run, build: str, seconds: float) -> float:
    with ExitStack() as stack:
        roots = run.collectors()  # With none, these are the servers themselves.
        for root in list(roots) if build else []:
            tracer = Stitch(root, Path(tempfile.mkdtemp(dir=run.scratch)), build).process
            stack.enter_context(tracer)
            stack.callback(tracer.terminate)
            roots.append(tracer.pid)
        time.sleep(SETTLING if build else 1)
        pids = [pid for root in roots for pid in family(root)]
        before = cpu_ns(pids)
        time.sleep(seconds)
        used = cpu_ns(pids) - before
    return used / seconds / 1e9


def measure(name: str, options: argparse.Namespace, folder: Path) -> None:
    workload = WORKLOADS[name]
    costs: dict[str, list[float]] = {build: [] for build in [UNTRACED, *options.builds]}
    with Untraced(folder, seed=1) as run:
        front = proxies.FRONT if workload.proxied else False
        run.start_load([workload.start(run)], rate=workload.rate, seconds=3600, front=front)
        time.sleep(SETTLING)
        for _ in range(options.rounds):
            for build in random.sample(list(costs), len(costs)):
                costs[build].append(cores_in_use(run, build, options.seconds) / workload.rate * 1e6)
    plain = costs.pop(UNTRACED)
    show(f"{name}: a request, untraced", plain, " us")
    for build, traced in costs.items():
        show(f"{name}: more with {build}", [b - a for a, b in zip(plain, traced)], " us")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.whole", description=__doc__)
    parser.add_argument("builds", nargs="*", default=[str(STITCH)], help="paths of stitch")
    parser.add_argument("--cases", nargs="+", choices=WORKLOADS, default=["nginx", "grpc"])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=5, help="of each turn")
    options = parser.parse_args()
    for name in options.cases:
        with tempfile.TemporaryDirectory() as folder:
            measure(name, options, Path(folder))


if __name__ == "__main__":
    main()
