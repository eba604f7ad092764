"""A simulated fleet as the load, and the clean answers for the same batches."""

import hashlib
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH, STITCH_LAB


class Fleet:
    def __init__(self, **options: object) -> None:
        """The options are those of `stitch-lab fleet`. By default it starts in a second."""
        options = {"threads": 2, "start": int(time.time()) + 2} | options
        self.start = float(str(options["start"]))
        self.command = [STITCH_LAB, "fleet"] + [f"--{k}={v}" for k, v in options.items()]

    def stream(self, cluster: Cluster, *flags: str) -> subprocess.Popen[bytes]:
        command = [*self.command, f"--cluster={cluster.address}", *flags]
        with (cluster.data / "fleet.log").open("ab") as log:
            return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)

    def record(self, folder: Path) -> Any:
        command = [*self.command, f"--output={folder}", "--truth-every=1000000"]
        return json.loads(subprocess.check_output(command))


def fingerprint(*arguments: str) -> str:
    """Of a command's JSON output, which may be long."""
    with subprocess.Popen([STITCH, *arguments, "--json"], stdout=subprocess.PIPE) as command:
        assert command.stdout
        digest = hashlib.sha256()
        for line in command.stdout:
            digest.update(line)
    return digest.hexdigest() if command.returncode == 0 else f"{arguments} failed"


def differences(cluster: Cluster, recordings: Path, kept: str = "0..") -> list[str]:
    """Where a settled cluster's answers differ from those of `--input`.

    `kept` is the range whose requests cannot have expired. Digests stand for the others.
    """
    found = []
    for question, nodes in (
        (["audit"], cluster.nodes),
        (["windows"], cluster.nodes),
        (["requests", f"--range={kept}"], cluster.nodes[:1]),
    ):
        clean = fingerprint(*question, f"--input={recordings}")
        for node in nodes:
            if fingerprint(*question, f"--cluster={node.listen}", *cluster.client_flags) != clean:
                found.append(f"`{question[0]}` from {node.data.name} differs from --input")
    return found
