"""Starts, traces and removes the hosts. Each is a cgroup (v1) with an address on loopback."""

import os
import signal
import socket
import tempfile
from abc import abstractmethod
from contextlib import ExitStack, suppress
from pathlib import Path

from lab.firsts.programs import shell
from lab.rig.hosts import await_tracing, record_command
from lab.rig.processes import Child, spawn
from lab.rig.waiting import wait_until

CONTROLLERS = ("cpu", "cpuacct", "freezer", "blkio", "memory")
OUTSIDE = "outside"  # Runs what is not traced.

# Host, command, and where it listens. A stage needs the stages before it.
Stage = list[tuple[str, str, tuple[str, int] | None]]


def hosts_of(stages: list[Stage], *others: str) -> list[str]:
    return sorted({host for stage in stages for host, _, _ in stage} - {OUTSIDE} | set(others))


def tier_of(host: str) -> str:
    return host.rpartition("-")[0]


def listens(address: tuple[str, int]) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


class Estate(ExitStack):
    """One run's hosts. The caller is in network and mount namespaces of its own."""

    stages: list[Stage]
    hosts: list[str]
    customers: str  # The program that offers the load, given a number of seconds.
    warm_up: int  # Seconds of load before tracing starts.
    # The callers of everything: to name one of these is to name no function, not a wrong one.
    handlers: str

    @staticmethod
    @abstractmethod
    def build() -> None:
        """Makes the programs and data, unless they are up to date."""

    @abstractmethod
    def prepare(self) -> None:
        """Lays out the files that the hosts need."""

    @abstractmethod
    def finish_stage(self, number: int) -> None:
        """Runs once all of a stage's servers listen."""

    @abstractmethod
    def start_background(self) -> None:
        """Comes with the load, so that no recording begins with health checks alone."""

    def __init__(self, results: Path) -> None:
        super().__init__()
        self.results = results
        self.work = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="firsts-")))
        self.children: list[Child] = []
        self.recorders: list[Child] = []

    def cgroup(self, host: str, controller: str = "cpu") -> Path:
        return Path("/sys/fs/cgroup", controller, self.work.name, host)

    def pids(self, host: str) -> list[int]:
        return [int(pid) for pid in (self.cgroup(host) / "cgroup.procs").read_text().split()]

    def run(self, host: str, command: str) -> None:
        """Starts a shell command on a host."""
        joins = "".join(f"echo $$ >{self.cgroup(host, c)}/cgroup.procs;" for c in CONTROLLERS)
        log = self.results / f"{host}.log"
        self.children.append(spawn(["sh", "-c", joins + command], log, cwd=self.work))

    def switch_on(self, incident: str) -> None:
        """Every service polls this file, as it would a feature flag."""
        (self.work / "next").write_text(incident)
        (self.work / "next").rename(self.work / "incident")

    def start(self) -> None:
        self.work.chmod(0o755)
        self.switch_on("")
        shell("mount -t tmpfs shm /dev/shm")
        self.callback(shell, "umount /dev/shm")
        self.prepare()
        for controller in CONTROLLERS:
            for host in ["", OUTSIDE, *self.hosts]:
                if not self.cgroup(host, controller).exists():
                    self.cgroup(host, controller).mkdir()
                    self.callback(self.cgroup(host, controller).rmdir)
        self.callback(self.stop)
        # Without this the whole estate would weigh as much as one thread outside it.
        (self.cgroup("") / "cpu.shares").write_text(str(1024 * len(self.hosts)))
        for number, stage in enumerate(self.stages):
            for host, command, _ in stage:
                self.run(host, command)
            for host, _, address in stage:
                wait_until(lambda: address is None or listens(address), host, 60)
            self.finish_stage(number)

    def name_java_methods(self) -> None:
        for pid in (pid for host in self.hosts for pid in self.pids(host)):
            with suppress(FileNotFoundError, ProcessLookupError):
                if Path(f"/proc/{pid}/comm").read_text() == "java\n":
                    shell(f"jcmd {pid} Compiler.perfmap")

    def trace(self, stitch: Path) -> None:
        self.name_java_methods()
        (self.results / "recordings").mkdir(exist_ok=True)
        for host in self.hosts:
            output = self.results / "recordings" / f"{host}.stitch"
            flags = f"--tier={tier_of(host)}", f"--cgroup={self.cgroup(host)}"
            command = record_command(output, host, *flags, program=str(stitch))
            self.recorders.append(spawn(command, self.results / f"{host}.record.log"))
        for host in self.hosts:
            await_tracing(self.results / f"{host}.record.log", 60)

    def kill_all(self) -> bool:
        """Ends what is in the estate's own cgroups, and says whether they were empty."""
        pids = [pid for host in [OUTSIDE, *self.hosts] for pid in self.pids(host)]
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            Path(f"/tmp/perf-{pid}.map").unlink(missing_ok=True)
        return not pids

    def stop(self) -> None:
        for recorder in self.recorders:
            recorder.terminate()
        for recorder in self.recorders:
            recorder.wait()
        for host in self.hosts:
            (self.cgroup(host, "freezer") / "freezer.state").write_text("THAWED")
        wait_until(self.kill_all, "the hosts to end", 60)
        for child in self.children:
            child.wait()
