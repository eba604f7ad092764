"""Starts real clusters for tests and experiments.

    with Cluster(tmp_path / "cluster", nodes=3) as cluster:
        cluster.json("replay", "--speed", "max", str(recordings))
        cluster.nodes[0].kill()
        cluster.nodes[0].start()
        audit = cluster.settle()
"""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

BIN = Path(os.environ.get("STITCH_TEST_BIN", Path(__file__).resolve().parents[2] / "build/bin"))
STITCH = str(BIN / "stitch")
STITCH_LAB = str(BIN / "stitch-lab")


def wait_until(condition: Callable[[], Any], what: str, timeout: float = 120) -> Any:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {what}")
        time.sleep(0.05)
    return value


class Process:
    """What the kernel says of one."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def _stat(self) -> list[str]:
        try:
            return Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return []

    def cpu_seconds(self) -> float:
        return sum(map(int, self._stat()[11:13])) / os.sysconf("SC_CLK_TCK")

    def resident_bytes(self) -> int:
        return sum(map(int, self._stat()[21:22])) * os.sysconf("SC_PAGE_SIZE")

    def peak_resident_bytes(self) -> int:
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) << 10


class Member(Process):
    """A stitcher or an etcd member, as cluster.json describes it."""

    def __init__(self, entry: dict[str, Any]) -> None:
        super().__init__(entry["pid"])
        self.listen: str = entry["listen"]
        self.http: str = entry.get("http", "")
        self.data = Path(entry["data"])
        self.command: list[str] = entry["command"]
        self.log = self.data.with_suffix(".log")
        self._born = self._stat()[19:20]
        self._process: subprocess.Popen[bytes] | None = None

    def alive(self) -> bool:
        if self._process:
            return self._process.poll() is None
        return bool(self._born) and self._stat()[19:20] == self._born

    def signal(self, number: int) -> None:
        if self.alive():
            os.kill(self.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        wait_until(lambda: not self.alive(), f"{self.data.name} to end")

    def start(self) -> None:
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self._process.pid


class Cluster:
    """`stitch up` on free ports. Leaving the `with` block ends every member."""

    def __init__(self, data: Path, nodes: int = 3, flags: Sequence[str] = ()) -> None:
        self.data = data
        self.client_flags: list[str] = []
        self.nodes: list[Member] = []
        self.etcd: list[Member] = []
        self.up = subprocess.Popen([STITCH, "up", f"--nodes={nodes}", f"--data={data}", *flags])
        try:
            file = data / "cluster.json"
            wait_until(lambda: file.exists() or self.up.poll() is not None, "stitch up")
            if self.up.returncode is not None:
                raise RuntimeError(f"stitch up ended with {self.up.returncode}")
            description = json.loads(file.read_text())
        except BaseException:
            self.close()
            raise
        self.address: str = description["cluster"]
        self.nodes = [Member(entry) for entry in description["nodes"]]
        self.etcd = [Member(entry) for entry in description["etcd"]]

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.up.terminate()
        self.up.wait()
        for member in self.nodes + self.etcd:
            member.kill()

    def run(self, command: str, *arguments: str, node: Member | None = None) -> str:
        """The output of a command that takes --cluster. Raises RuntimeError if it fails."""
        address = node.listen if node else self.address
        result = subprocess.run(
            [STITCH, command, "--cluster", address, *self.client_flags, *arguments],
            capture_output=True,
            text=True,
            timeout=600,
        )
        if result.returncode != 0:
            raise RuntimeError(f"stitch {command}: {result.stderr}{result.stdout}")
        return result.stdout

    def json(self, command: str, *arguments: str, node: Member | None = None) -> Any:
        return json.loads(self.run(command, "--json", *arguments, node=node))

    def lines(self, command: str, *arguments: str, node: Member | None = None) -> list[Any]:
        output = self.run(command, "--json", *arguments, node=node)
        return [json.loads(line) for line in output.splitlines()]

    def settle(self, timeout: float = 120) -> Any:
        """Waits until all is final, which needs every stream closed. Returns the audit."""

        def settled() -> Any:
            try:
                audit = self.json("audit")
            except RuntimeError:
                return None
            return audit if audit["open"] == 0 and audit["caught_up"] else None

        return wait_until(settled, "every event to be settled", timeout)
