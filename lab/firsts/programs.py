"""Builds the estate's programs and its database, once, into build/firsts."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SERVICES = Path(__file__).resolve().parent / "services"
BUILT = ROOT / "build/firsts"
STITCH = ROOT / "build/bin/stitch"
POSTGRES = "/usr/lib/postgresql/15/bin"
AS_NOBODY = "setpriv --reuid nobody --regid nogroup --clear-groups"
GO_PROGRAMS = ("catalog", "pricing", "stock", "shipper", "partner", "shoppers", "monitor")


def shell(command: str, folder: Path | str | None = None) -> None:
    subprocess.run(["sh", "-ec", command], cwd=folder, check=True, stdout=subprocess.DEVNULL)


def build() -> None:
    stamp = BUILT / "complete"
    newest = max(path.stat().st_mtime for path in SERVICES.rglob("*") if path.is_file())
    if stamp.exists() and stamp.stat().st_mtime > newest:
        return
    shutil.rmtree(BUILT, ignore_errors=True)
    BUILT.mkdir(parents=True)
    go = f"GO111MODULE=off GOPATH=/usr/share/gocode GOCACHE={ROOT}/build/firsts-go go"
    shell(f"{go} build -o {BUILT}/shop .", SERVICES / "shop")
    for name in GO_PROGRAMS:
        os.link(BUILT / "shop", BUILT / name)
    shell(f"g++ -std=c++20 -O2 -pthread {SERVICES}/media.cpp -o media -lz", BUILT)
    shell(f"javac -d . {SERVICES}/Accounts.java", BUILT)
    with tempfile.TemporaryDirectory() as folder:
        shutil.chown(folder, "nobody")
        shell(f"{AS_NOBODY} {POSTGRES}/initdb -N -U shop -A trust --locale C data", folder)
        shell(
            f"{AS_NOBODY} {POSTGRES}/postgres --single -FD data <{SERVICES}/schema.sql postgres",
            folder,
        )
        shell(f"tar cf {BUILT}/data.tar data", folder)
    stamp.touch()
