"""The whole cost of tracing the benchmark's workloads: what the servers and their collectors spend
on a request, beyond what the servers spend untraced. Each build traces its own copy of them at the
same time. That hides the few percent that any hook costs its neighbours. It needs idle CPUs."""

import argparse
import tempfile
import time
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import Optional

from lab.bench.inputs import WORKLOADS
from lab.overhead.__main__ import show
from lab.overhead.process import SETTLING
from lab.overhead.tracers import Stitch, family
from lab.rig.programs import STITCH
from lab.rig.usage import Process
from lab.suite import proxies
from lab.suite.run import Run

UNTRACED = ""  # In place of a build.


class Untraced(Run):
    def serve(self, host: str, tier: Optional[str], address: str, *command: object) -> str:
        return super().serve(host, None, address, *command)

    def await_probes(self, host: str, subject: str) -> None:
        """There are none yet."""


def start_copy(run: Run, name: str, build: str) -> list[int]:
    """Returns the processes of its servers and their collectors."""
    workload = WORKLOADS[name]
    front = proxies.FRONT if workload.proxied else False
    address = workload.start(run)
    pids = [pid for root in run.collectors() for pid in family(root)]  # Here, the servers.
    for root in run.collectors() if build else []:
        tracer = Stitch(root, Path(tempfile.mkdtemp(dir=run.scratch)), build).process
        run.enter_context(tracer)
        run.callback(tracer.terminate)
        pids.append(tracer.pid)
    run.start_load([address], rate=workload.rate, seconds=3600, front=front)
    return pids


def measure(name: str, options: argparse.Namespace) -> None:
    builds = [UNTRACED, *options.builds]
    with ExitStack() as stack:
        folders = [Path(stack.enter_context(tempfile.TemporaryDirectory())) for _ in builds]
        runs = [stack.enter_context(Untraced(folder, seed=1)) for folder in folders]
        copies = [start_copy(run, name, build) for run, build in zip(runs, builds)]
        time.sleep(SETTLING)
        readings = []
        for _ in range(options.rounds + 1):
            readings.append([sum(Process(pid).cpu_seconds() for pid in pids) for pids in copies])
            time.sleep(options.seconds)
    scale = 1e6 / options.seconds / WORKLOADS[name].rate
    plain, *traced = ([(b - a) * scale for a, b in pairwise(each)] for each in zip(*readings))
    show(f"{name}: a request, untraced", plain, " us")
    for build, costs in zip(options.builds, traced):
        show(f"{name}: more with {build}", [b - a for a, b in zip(plain, costs)], " us")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.whole", description=__doc__)
    parser.add_argument("builds", nargs="*", default=[str(STITCH)], help="paths of stitch")
    parser.add_argument("--cases", nargs="+", choices=WORKLOADS, default=["nginx", "grpc"])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=5, help="of each round")
    options = parser.parse_args()
    for name in options.cases:
        measure(name, options)


if __name__ == "__main__":
    main()
