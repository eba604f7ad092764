"""The programs under test, and running a command to its end."""

import os
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("STITCH_TEST_BIN", ROOT / "build/bin"))
STITCH = str(BIN / "stitch")
STITCH_LAB = str(BIN / "stitch-lab")

Done = subprocess.CompletedProcess[str]


def words(command: Iterable[object]) -> list[str]:
    return [str(word) for word in command]


def flags(**values: object) -> list[str]:
    """flags(hand_back=True, seed=1) is ["--hand-back", "--seed=1"]."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
        for name, value in values.items()
        if value is not False
    ]


def run(*command: object, timeout: float = 60) -> Done:
    return subprocess.run(words(command), capture_output=True, text=True, timeout=timeout)


def output(*command: object, **options: Any) -> str:
    """Of a command that must succeed."""
    return str(subprocess.check_output(words(command), text=True, timeout=600, **options))
