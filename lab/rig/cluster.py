"""A cluster as `stitch up` starts it, asked through the command line.

    with Cluster(tmp_path / "cluster", nodes=3) as cluster:
        cluster.json("replay", "--speed", "max", str(recordings))
        cluster.nodes[0].kill()
        cluster.nodes[0].start()
        audit = cluster.settle()
"""

import json
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from lab.rig.members import Member
from lab.rig.ports import borrow_ports, return_ports
from lab.rig.programs import STITCH, run
from lab.rig.waiting import wait_until


def _adopt(entry: dict[str, Any]) -> Member:
    addresses = entry["listen"], entry.get("http", "")
    return Member(Path(entry["data"]), entry["command"], *addresses, entry["pid"])


class Cluster:
    """`stitch up` on free ports. Leaving the `with` block ends every member."""

    def __init__(self, data: Path, nodes: int = 3, flags: Sequence[str] = ()) -> None:
        self.data = data
        self.client_flags: list[str] = []
        self.nodes: list[Member] = []
        self.etcd: list[Member] = []
        layout = data / "layout.json"
        made = json.loads(layout.read_text()) if layout.exists() else None
        self._port = borrow_ports(made["port"] if made else 0)
        if not made and not any(flag.startswith("--port=") for flag in flags):
            flags = [f"--port={self._port}", *flags]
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
        self.nodes = [_adopt(entry) for entry in description["nodes"]]
        self.etcd = [_adopt(entry) for entry in description["etcd"]]

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.up.terminate()
        self.up.wait()
        for member in self.nodes + self.etcd:
            member.kill()
        return_ports(self._port)

    def run(self, command: str, *arguments: str, node: Member | None = None) -> str:
        """The output of a command that takes --cluster. Raises RuntimeError if it fails."""
        address = node.listen if node else self.address
        result = run(
            STITCH, command, "--cluster", address, *self.client_flags, *arguments, timeout=600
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
