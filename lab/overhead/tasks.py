"""What following tasks costs, as shares of the traced service's samples in `perf record`: the walks
that its system calls make in the kernel, and the collector's reading of its memory."""

import argparse
import re
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from lab.suite import alike
from lab.suite.proxies import FRONT
from lab.suite.run import Run

SHOPS = {
    "asyncio, aiohttp": alike.tasks_of_aiohttp,
    "asyncio, Uvicorn and streams": alike.tasks_of_uvicorn,
    "asyncio, threads": alike.tasks_that_await_threads,
    "uvloop, streams": alike.tasks_of_streams_on_uvloop,
    "uvloop, aiohttp": alike.tasks_of_aiohttp_on_uvloop,
    "uvloop, Starlette and HTTPX": alike.tasks_of_starlette_on_uvloop,
    "gevent": alike.tasks_of_gevent,
    "virtual threads": alike.tasks_of_virtual_threads,
}


class Profiled(Run):
    def collector(self, host: str, tier: str) -> list[object]:
        perf = ["perf", "record", "-qgN", "-F4000", f"--output={self.folder}/perf.data", "--"]
        return [*(perf if host == FRONT else []), *super().collector(host, tier)]


def shares(profile: Path) -> tuple[float, float]:
    script = ["perf", "script", "--fields=comm,ip,sym", "--show-bpf-events", f"--input={profile}"]
    text = subprocess.check_output(script, text=True, errors="replace")
    # perf confuses the names of programs that have had the same address.
    ((start, size),) = re.findall(r"stitch .* addr (\w+) len (\d+) .* 0x0 .*_tasks_client", text)
    walk = range(int(start, 16), int(start, 16) + int(size))
    samples: Counter[str] = Counter()
    for stack in re.sub(r"(?m)^.*PERF_RECORD.*\n", "", text).split("\n\n"):
        if stack.lstrip().startswith("stitch"):
            samples["reading"] += "process_vm_readv" in stack
        else:
            samples["service"] += 1
            samples["walks"] += any(int(at, 16) in walk for at in re.findall(r"\tf\w{15}", stack))
    if not samples["walks"]:
        raise RuntimeError("no walk was sampled")
    return samples["walks"] / samples["service"], samples["reading"] / samples["service"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.overhead.tasks", description=__doc__)
    parser.add_argument("--only", default="", help="a pattern for the services' names")
    only = parser.parse_args().only
    for name, shop in SHOPS.items():
        if re.search(only, name):
            with tempfile.TemporaryDirectory() as folder:
                with Profiled(Path(folder), seed=1) as run:
                    shop(run)
                walks, reading = shares(Path(folder, "perf.data"))
            print(f"{name:30} kernel {walks:.2%}, collector {reading:.2%}", flush=True)


if __name__ == "__main__":
    main()
