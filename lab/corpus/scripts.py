"""Runs a script of tests/live or tests/known, on real servers or on what it once recorded."""

import os
import subprocess
import sys
from pathlib import Path

from lab.rig.namespaces import ISOLATE
from lab.rig.programs import ROOT, Done


def _run(prefix: list[str], name: str, folder: Path, **variables: str) -> Done:
    (script,) = ROOT.glob(f"tests/*/{name}.py")
    variables |= {"PYTHONPATH": str(ROOT), "STITCH_CONFIG": "", "TMPDIR": str(folder)}
    variables["XDG_STATE_HOME"] = str(folder)
    return subprocess.run(
        [*prefix, sys.executable, "-B", str(script)],
        cwd=folder,
        env=os.environ | variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )


def run_live(name: str, folder: Path, seconds: int) -> Done:
    """Whatever the script leaves running ends with its PID namespace."""
    folder.chmod(0o777)  # Some servers refuse to run as root.
    shell = ["sh", "-c", 'ip link set lo up && "$@"', "sh"]
    return _run([*ISOLATE, *shell, "timeout", "--signal=KILL", str(seconds)], name, folder)


def run_recorded(name: str, folder: Path) -> Done:
    """Some scripts set up their network whether they use it or not."""
    return _run(["unshare", "--map-root-user", "--net", "timeout", "120"], name, folder, REPLAY="1")


def last_line(done: Done) -> str:
    return done.stdout.strip().rpartition("\n")[2]
