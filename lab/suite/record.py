"""Records one run. The suite starts this in network and PID namespaces of its own."""

import importlib
import subprocess
import sys
from pathlib import Path

from lab.suite.run import Run
from lab.suite.scenario import SCENARIOS

ROOT = Path(__file__).resolve().parents[2]
DONE = "recorded"

for _module in "patterns", "incidents", "distortions":
    importlib.import_module(f"lab.suite.{_module}")


def record(name: str, seed: int, folder: Path) -> None:
    """When the first process of the PID namespace ends, the kernel ends whatever is left."""
    isolate = "unshare --net --pid --mount-proc --kill-child".split()
    command = [*isolate, sys.executable, "-m", "lab.suite.record", name, str(seed), str(folder)]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=600)
    if done.returncode != 0:
        raise RuntimeError(f"recording failed: {done.stderr[-1500:]}")
    (folder / DONE).touch()


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Run(Path(sys.argv[3]), int(sys.argv[2])) as run:
        SCENARIOS[sys.argv[1]].script(run)
