"""Tracers that attach to running processes for one round, and what processes cost."""

import json
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from lab.rig.programs import STITCH

PERF_EVENTS = "raw_syscalls:sys_enter,raw_syscalls:sys_exit,sched:sched_switch,sched:sched_waking"


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def family(pid: int) -> list[int]:
    """The process and its descendants."""
    children = [
        int(c) for thread in threads(pid) for c in (thread / "children").read_text().split()
    ]
    return [pid, *(member for child in children for member in family(child))]


def cpu_ns(pids: Sequence[int]) -> int:
    """User and system time of the threads that are alive."""
    return sum(int((t / "schedstat").read_text().split()[0]) for pid in pids for t in threads(pid))


class Tracer:
    """Traces nothing."""

    def __init__(self, root: int, scratch: Path) -> None:
        self.pids: list[int] = []

    def stop(self) -> dict[str, float]:
        return {}


class Stitch(Tracer):
    def __init__(self, root: int, scratch: Path, program: str = STITCH) -> None:
        self.file = scratch / "round.stitch"
        self.program = program.split()
        command = [*self.program, "record", "--output", str(self.file), "--pid", str(root)]
        self.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr
        if "tracing as" not in (first := self.process.stderr.readline()):
            raise RuntimeError(first + self.process.stderr.read())
        self.pids = [self.process.pid]

    def memory(self) -> int:
        """Its resident pages and the kernel's tables, without the rings."""
        folder = Path(f"/proc/{self.process.pid}")
        areas = re.findall(
            r"^\w+-\w+ (.*)\n(?:.*\n)*?Rss:\s+(\d+)", (folder / "smaps").read_text(), re.M
        )
        own = sum(1024 * int(size) for name, size in areas if "bpf-map" not in name)
        infos = [path.read_text() for path in (folder / "fdinfo").iterdir()]
        rings = "map_type:\t27\n|map_type:\t2\nkey_size:\t4\nvalue_size:\t32\n"
        rings += "|value_size:\t2113600\n"  # Of excerpts, at the default size.
        tables = "".join(
            info for info in infos if "map_type" in info and not re.search(rings, info)
        )
        return own + sum(map(int, re.findall(r"memlock:\s+(\d+)", tables)))

    def stop(self) -> dict[str, float]:
        memory = self.memory()
        self.process.terminate()
        self.process.communicate()
        dump = [*self.program, "dump", "--json", "--no-events", str(self.file)]
        lines = map(json.loads, subprocess.check_output(dump).splitlines())
        batches = [line for line in lines if line["type"] == "batch"]
        return {
            "events": sum(batch["events"] for batch in batches),
            "lost": sum(batches[-1]["lost"].values()),
            "bytes": self.file.stat().st_size,
            "memory_mb": memory / 2**20,
        }


class Perf(Tracer):
    def __init__(self, root: int, scratch: Path) -> None:
        self.file = scratch / "perf.data"
        self.file.unlink(missing_ok=True)
        command = ["perf", "record", "-B", "-e", PERF_EVENTS, "-m", "8M", "-o", str(self.file)]
        command += ["-p", ",".join(map(str, family(root))), "--control", "fd:0,1"]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0)
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(b"ping\n")
        if not self.process.stdout.readline():
            raise RuntimeError(f"perf did not start: {self.process.communicate()[1].decode()}")
        self.pids = [self.process.pid]

    def stop(self) -> dict[str, float]:
        assert self.process.stdin
        self.process.stdin.write(b"stop\n")
        if self.process.wait() != 0:
            raise RuntimeError(f"perf failed: {self.process.communicate()[1].decode()}")
        report = ["perf", "report", "--stats", "-i", str(self.file)]
        samples = re.findall(rb"SAMPLE events:\s+(\d+)", subprocess.check_output(report))
        return {"events": int(samples[0]), "bytes": self.file.stat().st_size}
