"""Prints each second what this machine and one process on it have spent their time on so far.

Run it beside each stitcher of a large run. Times are in seconds, summed over all CPUs.
"""

import argparse
import json
import os
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

CPU_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
TICK = 1 / os.sysconf("SC_CLK_TCK")


def machine() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    spent = {name: int(count) * TICK for name, count in zip(CPU_STATES, ticks)}
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    spent["busiest_disk"] = max(int(disk[12]) for disk in disks) / 1000
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    spent["sent_bytes"] = max(int(link[9]) for link in links)
    return spent


def threads(pid: int, seen: dict[tuple[str, str], float]) -> dict[str, float]:
    """By the threads' name: running in the program, in the kernel, and waiting for a CPU.

    `seen` keeps the last reading of each thread, so that one that has ended still counts.
    """
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            name = (task / "comm").read_text().strip()
            fields = (task / "stat").read_text().rpartition(")")[2].split()
            queued = int((task / "schedstat").read_text().split()[1])
            seen[task.name, f"{name}:user"] = int(fields[11]) * TICK
            seen[task.name, f"{name}:system"] = int(fields[12]) * TICK
            seen[task.name, f"{name}:queued"] = queued / 1e9
    spent: dict[str, float] = defaultdict(float)
    for (_, figure), seconds in seen.items():
        spent[figure] += seconds
    return spent


def process(pid: int) -> dict[str, float]:
    """With the threads that began and ended between two readings."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {"process": (int(fields[11]) + int(fields[12])) * TICK}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.machine", description=__doc__)
    parser.add_argument("pid", type=int)
    parser.add_argument("seconds", type=int)
    options = parser.parse_args()
    seen: dict[tuple[str, str], float] = {}
    for _ in range(options.seconds):
        figures = {"at": time.time()} | machine() | process(options.pid)
        figures |= threads(options.pid, seen)
        print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
