"""Builds an estate's programs and data, once, into build/firsts."""

import hashlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from lab.rig.programs import ROOT

COMMON = Path(__file__).resolve().parent / "common"
BUILT = ROOT / "build/firsts"
AS_NOBODY = "setpriv --reuid nobody --regid nogroup --clear-groups"


def shell(command: str, folder: Path | str | None = None) -> None:
    subprocess.run(["sh", "-ec", command], cwd=folder, check=True, stdout=subprocess.DEVNULL)


def build_once(services: Path, built: Path, compile_all: Callable[[], None]) -> None:
    """Goes by the sources' content, so that a copy on another machine counts as up to date."""
    sources = sorted(path for top in (COMMON, services) for path in top.rglob("*"))
    digest = hashlib.sha256(b"".join(p.read_bytes() for p in sources if p.is_file())).hexdigest()
    stamp = built / "complete"
    if stamp.exists() and stamp.read_text() == digest:
        return
    shutil.rmtree(built, ignore_errors=True)
    built.mkdir(parents=True)
    compile_all()
    stamp.write_text(digest)


def build_go(sources: Path, built: Path, names: Sequence[str]) -> None:
    """Makes one program of the sources and the common files, and links it under each name."""
    go = f"GO111MODULE=off GOPATH=/usr/share/gocode GOCACHE={ROOT}/build/firsts-go go"
    with tempfile.TemporaryDirectory() as folder:
        shell(f"cp {COMMON}/*.go {sources}/*.go .; {go} build -o {built / names[0]} .", folder)
    for name in names[1:]:
        os.link(built / names[0], built / name)
