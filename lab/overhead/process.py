"""What the collector's own process costs on the benchmark's workloads. All builds trace the same
servers at the same time, so that they meet the same load and the same noise."""

import argparse
import json
import os
import re
import shlex
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Optional

from lab.bench.inputs import WORKLOADS
from lab.overhead.tracers import cpu_ns
from lab.rig.processes import Child
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from lab.suite import proxies
from lab.suite.run import Run

SETTLING = 7  # Binaries have been read, and spare hooks have come off.


def memory(pid: int) -> int:
    """The process's own resident pages, and all of its maps in the kernel, rings included."""
    folder = Path(f"/proc/{pid}")
    areas = re.findall(
        r"^\w+-\w+ (.*)\n(?:.*\n)*?Rss:\s+(\d+)", (folder / "smaps").read_text(), re.M
    )
    infos = subprocess.getoutput(f"cat {folder}/fdinfo/*")  # Some may close meanwhile.
    maps = re.findall(r"map_flags:.*\nmap_extra:.*\nmemlock:\s+(\d+)", infos)
    own = sum(1024 * int(size) for name, size in areas if "bpf-map" not in name)
    return own + sum(map(int, maps))


class SideBySide(Run):
    """Gives each server one collector of each build."""

    def __init__(self, folder: Path, builds: list[str]) -> None:
        super().__init__(folder, seed=1)
        self.builds = builds
        self.recorders: dict[tuple[str, int], Child] = {}  # By host and build.

    def serve(self, host: str, tier: Optional[str], address: str, *command: object) -> str:
        super().serve(host, None, address, *command)
        for number, build in enumerate(self.builds):
            program, *flags = shlex.split(build)
            flags += [f"--output={self.folder}/{host}.{number}", f"--pid={self._hosts[host].pid}"]
            self.recorders[host, number] = self.spawn(host, [program, "record", *flags])
        log = self.folder / f"{host}.log"
        wait_until(lambda: log.read_text().count("tracing as") == len(self.builds), "collectors")
        return address


def events_between(recording: Path, begin: int, end: int) -> tuple[int, int]:
    """And how many were lost in all."""
    dump = subprocess.check_output([STITCH, "dump", "--json", "--no-events", recording])
    batches = [line for line in map(json.loads, dump.splitlines()) if line["type"] == "batch"]
    events = sum(batch["events"] for batch in batches if begin <= batch["begin"] < end)
    return events, sum(batches[-1]["lost"].values())


def measure(name: str, options: argparse.Namespace, folder: Path) -> None:
    workload = WORKLOADS[name]
    with SideBySide(folder, options.builds) as run:
        address = workload.start(run)
        if rate := round(workload.rate * options.load):
            front = {"front": proxies.FRONT} if workload.proxied else {}
            run.start_load([address], rate=rate, seconds=SETTLING + options.seconds + 1, **front)
        time.sleep(SETTLING)
        pids = {key: process.pid for key, process in run.recorders.items()}
        before = {key: cpu_ns([pid]) for key, pid in pids.items()}
        begin = time.monotonic_ns()
        last = [str(pid) for (_, number), pid in pids.items() if number == len(run.builds) - 1]
        beside = shlex.split(options.beside.format(",".join(last)))
        subprocess.run([*beside, "sleep", str(options.seconds)], check=True)
        end = time.monotonic_ns()
        used = {key: (cpu_ns([pid]) - before[key], memory(pid)) for key, pid in pids.items()}
    totals = [0] * len(options.builds)
    for (host, number), (cpu, size) in used.items():
        events, lost = events_between(folder / f"{host}.{number}", begin, end)
        totals[number] += cpu
        print(
            f"  {host:10} build {number}: {events * 1e9 / (end - begin):7.0f} events/s,"
            f" {cpu / max(events, 1):7.0f} ns each, {cpu / (end - begin):6.2%} of a CPU,"
            f" {size / 2**20:4.0f} MB, {lost} lost"
        )
    print(f"{name}: CPU against the first build:", *(f"{one / totals[0]:.2f}" for one in totals))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.process", description=__doc__)
    parser.add_argument("builds", nargs="*", default=[os.fspath(STITCH)], help="with their flags")
    parser.add_argument("--cases", default="nginx,postgres,redis,grpc,chatty")
    parser.add_argument("--load", type=float, default=1, help="a share of the usual rate, or 0")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument(
        "--beside", default="", help="a wrapper such as 'perf record -p {}', for the last build"
    )
    options = parser.parse_args()
    for name in options.cases.split(","):
        with tempfile.TemporaryDirectory() as folder:
            measure(name, options, Path(folder))


if __name__ == "__main__":
    main()
