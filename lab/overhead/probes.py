"""What probes in Go and OpenSSL cost: a server's CPU for each request, traced in each way in turn.

Run it as root, in a network namespace of its own: unshare -n python3 -m lab.overhead.probes
"""

import argparse
import json
import subprocess
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Iterator, Optional

from lab.grade.truth import Json
from lab.rig.programs import ROOT, STITCH
from lab.suite import middle, payments, proxies
from lab.suite.middle import http
from lab.suite.patterns import certificate
from lab.suite.run import Run

RATE, SECONDS = 1500, 2
HITS_PER_ROUND = 2  # Each message on the channel wakes one goroutine, which then runs.
LEVELS: dict[str, Optional[list[str]]] = {
    "untraced": None,
    "kernel only": ["--kernel-only"],
    "default": [],
}


class UntracedRun(Run):
    def serve(self, host: str, tier: Optional[str], address: str, *command: object) -> str:
        return super().serve(host, None, address, *command)

    def await_probes(self, host: str, subject: str) -> None:
        pass

    def pid(self, host: str) -> int:
        return self._hosts[host].pid


def _cpu_ns(pid: int) -> int:
    process_clock = 2
    return time.clock_gettime_ns(~pid << 3 | process_clock)


@contextmanager
def _traced(
    pid: int, flags: Optional[list[str]], output: Path, settle: float = 1
) -> Iterator[None]:
    if flags is None:
        yield
        return
    output.unlink(missing_ok=True)
    command = [str(STITCH), "record", f"--output={output}", f"--pid={pid}", *flags]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as recorder:
        assert recorder.stderr is not None
        recorder.stderr.readline()
        time.sleep(settle)  # Its probes follow the process's first events.
        yield
        recorder.terminate()


def _steps(recording: Path) -> int:
    dump = subprocess.check_output([STITCH, "dump", "--json", recording])
    return Counter(json.loads(line)["type"] for line in dump.splitlines())["task"]


def _measure(run: Run, name: str, host: str, entry: str, rounds: int) -> None:
    output, costs = run.scratch / "probes.stitch", {level: list[float]() for level in LEVELS}
    for _ in range(rounds):
        for level, flags in LEVELS.items():
            with _traced(run.pid(host), flags, output):
                run.load(entry, rate=RATE, seconds=0.3, failures=True)
                before = _cpu_ns(run.pid(host))
                run.load(entry, rate=RATE, seconds=SECONDS, failures=True)
                costs[level].append((_cpu_ns(run.pid(host)) - before) / RATE / SECONDS / 1000)
    figures = ", ".join(f"{level} {median(each):.0f} us" for level, each in costs.items())
    print(f"{name}: {figures}; {_steps(output) / RATE / (SECONDS + 0.3):.0f} steps", flush=True)


def _measure_one_hit(folder: Path, rounds: int) -> None:
    """Two goroutines that only wake each other, before the collector takes their probes away."""
    program = middle.build_go(ROOT / "tests/collector/goroutines", folder / "spin", "current")
    costs = []
    for _ in range(rounds):
        pipe = subprocess.PIPE
        with subprocess.Popen([program, "spin"], stdin=pipe, stdout=pipe, bufsize=0) as spin:
            plain = _cost_of_round(spin)
            with _traced(spin.pid, [], folder / "spin.stitch", 0.3):
                costs.append((_cost_of_round(spin) - plain) / HITS_PER_ROUND)
    print(f"One probe in Go's scheduler: {median(costs) / 1000:.1f} us", flush=True)


def _cost_of_round(spin: subprocess.Popen[bytes]) -> float:
    def look() -> tuple[int, int]:
        assert spin.stdin is not None and spin.stdout is not None
        spin.stdin.write(b"\n")
        return int(spin.stdout.readline()), _cpu_ns(spin.pid)

    first = look()
    time.sleep(0.3)
    last = look()
    return (last[1] - first[1]) / (last[0] - first[0])


def _grpc(run: Run, ledger: Json, **tls: str) -> str:
    back = middle.go(run, [ledger], host="back", toolchain="current", serve="grpc", **tls)
    return middle.go(run, [{"client": "grpc", "address": back, **tls}], toolchain="current")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5)
    rounds = parser.parse_args().rounds
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with TemporaryDirectory() as folder:
        _measure_one_hit(Path(folder), rounds)
    for name in "Go, HTTP in and gRPC out", "The same over TLS", "HAProxy to HTTP/2 over TLS":
        with TemporaryDirectory() as folder, UntracedRun(Path(folder), 1) as run:
            ledger = http(payments.host(run, "ledger-1"))
            tls = {"tls": certificate(run)} if "TLS" in name else {}
            if "HAProxy" in name:
                back = middle.go(run, [ledger], host="back", toolchain="current", **tls)
                entry = proxies.haproxy(run, [back], server="ssl verify none alpn h2")
                _measure(run, name, proxies.FRONT, entry, rounds)
            else:
                _measure(run, name, "go", _grpc(run, ledger, **tls), rounds)


if __name__ == "__main__":
    main()
