"""Runs each workload untraced, traced and under perf in alternating rounds, and prints the medians
of the differences within a round, each with its 90% confidence interval."""

import argparse
import random
import re
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from lab.overhead.tracers import Perf, Stitch, Tracer, cpu_ns, family
from lab.overhead.workloads import Workload, nginx, payments

Figures = dict[str, float]
Round = dict[str, Figures]


def measure(workload: Workload, tracer: Tracer, warm: bool) -> Figures:
    """If `warm`, a run that is not measured comes first, and takes the tracer's start with it."""
    earlier = workload.run()["requests"] if warm else 0
    servers = family(workload.root)
    before = cpu_ns(servers), cpu_ns(tracer.pids)
    figures = workload.run()
    figures["app_ns"] = cpu_ns(servers) - before[0] + figures["load_ns"]
    figures["tracer_ns"] = cpu_ns(tracer.pids) - before[1]
    share = figures["requests"] / (figures["requests"] + earlier)
    return figures | {
        k: v * share if k in ("events", "bytes") else v for k, v in tracer.stop().items()
    }


def run_rounds(
    workload: Workload, count: int, scratch: Path, names: Sequence[str], warm: bool
) -> list[Round]:
    """As a "neighbour", the workload runs while a collector traces an idle process. A name
    with a slash in it is a command for another build of stitch, or for one under `chrt`."""
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as idle:
        start: dict[str, Callable[[], Tracer]] = {
            "none": lambda: Tracer(workload.root, scratch),
            "stitch": lambda: Stitch(workload.root, scratch),
            "neighbour": lambda: Stitch(idle.pid, scratch),
            "perf": lambda: Perf(workload.root, scratch),
        }
        start |= {n: partial(Stitch, workload.root, scratch, n) for n in names if "/" in n}
        workload.run()
        orders = [random.sample(["none", *names], len(names) + 1) for _ in range(count)]
        return [
            {name: measure(workload, start[name](), warm) for name in order} for order in orders
        ]


def show(label: str, values: Sequence[float], unit: str = "") -> None:
    medians = sorted(statistics.median(random.choices(values, k=len(values))) for _ in range(1000))
    figures = statistics.median(values), medians[50], medians[950]
    middle, low, high = (f"{x:,.0f}" if abs(x) >= 100 else f"{x:.2f}" for x in figures)
    print(f"  {label:52}{middle:>10}{unit:3} ({low} to {high})", flush=True)


def change(rounds: Sequence[Round], name: str, figure: str) -> list[float]:
    return [100 * (r[name][figure] / r["none"][figure] - 1) for r in rounds]


def cost_per_event(one: Round, name: str) -> float:
    """The tracer's own CPU, and what the workload used beyond its untraced cost per request."""
    plain, traced = one["none"], one[name]
    extra = traced["app_ns"] - plain["app_ns"] / plain["requests"] * traced["requests"]
    return (extra + traced["tracer_ns"]) / traced["events"]


def report(rounds: Sequence[Round], seconds: int) -> None:
    ours = [r["stitch"] for r in rounds]
    show("requests a second, untraced", [r["none"]["requests"] / seconds for r in rounds])
    for label in "p50", "p99":
        if (figure := f"{label}_ns") in ours[0]:
            show(f"{label}, untraced", [r["none"][figure] / 1000 for r in rounds], " us")
    show("events a second", [f["events"] / seconds for f in ours])
    show("bytes per event", [f["bytes"] / f["events"] for f in ours])
    show("collector's memory, with tables and without rings", [f["memory_mb"] for f in ours], " MB")
    print(f"  {'events lost, in all rounds':52}{sum(f['lost'] for f in ours):10.0f}")
    for name in sorted(rounds[0].keys() - {"none"}, reverse=True):
        if name != "neighbour":
            show(f"{name}: CPU per event", [cost_per_event(r, name) for r in rounds], " ns")
            own = [r[name]["tracer_ns"] / r[name]["events"] for r in rounds]
            show(f"{name}: of that in its own process", own, " ns")
        for figure, label in ("rate", "throughput"), ("p50_ns", "p50"), ("p99_ns", "p99"):
            if figure in rounds[0][name]:
                show(f"{name}: change in {label}", change(rounds, name, figure), " %")
    for name in rounds[0]:
        if missed := sum(r[name].get("missed", 0) for r in rounds):
            print(f"  {name}: {missed} requests failed or were never sent")
    if "perf" in rounds[0]:
        ratios = [cost_per_event(r, "stitch") / cost_per_event(r, "perf") for r in rounds]
        show("stitch's CPU per event over perf's", ratios)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead", description=__doc__)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--seconds", type=int, default=2, help="of load in each run")
    parser.add_argument("--rate", type=int, default=3550, help="payments a second")
    parser.add_argument("--warm", action="store_true", help="leave out each tracer's first run")
    parser.add_argument("--only", default="", help="a pattern for the workloads' names")
    parser.add_argument(
        "--beside", default="perf,neighbour", help="what else to measure; a path is another build"
    )
    options = parser.parse_args()
    names = ["stitch", *filter(None, options.beside.split(","))]
    with tempfile.TemporaryDirectory() as folder:
        scratch, seconds = Path(folder), options.seconds
        workloads = {
            "nginx and memcached, saturated": nginx(scratch, seconds, "/cached", 2),
            "nginx with a constant reply, saturated": nginx(scratch, seconds, "/constant", 1),
            "payments at a fixed rate": payments(scratch, seconds, options.rate),
        }
        for title, starting in workloads.items():
            if re.search(options.only, title):
                print(title, flush=True)
                with starting as workload:
                    report(
                        run_rounds(workload, options.rounds, scratch, names, options.warm), seconds
                    )


if __name__ == "__main__":
    main()
