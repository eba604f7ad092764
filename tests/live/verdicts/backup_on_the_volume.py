"""A backup begins to write to a service's volume, whose throughput is capped. Commits wait for it.

The backup is not traced. CONTROL=1: it writes to another volume, and the cap alone falls.
"""

import os
import subprocess
import sys
from pathlib import Path

from lab.suite.machine import CGROUPS, UNIFIED
from tests.live.support.script import CONTROL, DIR, LIVE, kill, spawn, stop, until
from tests.live.support.verdicts import holder, run

BACKUP = """import os, sys, time
while not os.path.exists("incident"): time.sleep(0.05)
part = os.urandom(8 << 20)
while True:
    with open(sys.argv[1] + "/backup", "wb") as file:
        file.write(part); file.flush(); os.fsync(file.fileno())
"""
VOLUME = """fallocate -l 100M store/$0 && mkfs.ext4 -q -E nodiscard,lazy_itable_init=0 store/$0 &&
mkdir $0 && mount -o loop store/$0 $0"""


def orders(path):
    with open("volume/log", "r+b", buffering=0) as log:
        log.write(b"order")
        os.fdatasync(log.fileno())


def cap(group, volume, rate):
    number = os.stat(volume).st_dev
    file = group / ("io.max" if UNIFIED else "blkio.throttle.write_bps_device")
    file.write_text(f"{os.major(number)}:{os.minor(number)} {'wbps=' * UNIFIED}{rate}")


def play(case):
    subprocess.run("mkdir store && mount -t tmpfs none store", shell=True, check=True)
    for name in "volume", "other":
        subprocess.run(["sh", "-c", VOLUME, name], check=True)
    Path("volume/log").write_bytes(bytes(4096))
    os.symlink(sys.executable, "backup")
    group = (CGROUPS if UNIFIED else CGROUPS / "blkio") / f"stitch-{Path(DIR).name}"
    group.mkdir()
    try:
        for name in "volume", "other":
            cap(group, name, 20 << 20)
        case.service("db-1", 24000, orders)
        backup = spawn(["./backup", "-c", BACKUP, "other" if CONTROL else "volume"], "backup")
        served = Path(f"/proc/{case.hosts[0].pid}/task").glob("*/children")
        for pid in [backup.pid, *(pid for each in served for pid in each.read_text().split())]:
            (group / "cgroup.procs").write_text(str(pid))
        case.drive(
            24000, lambda t: {"/": 40}, act=lambda: CONTROL and cap(group, "volume", 16 << 10)
        )
        kill(backup)
    finally:
        stop(case.hosts)
        for pid in (group / "cgroup.procs").read_text().split():
            (group.parent / "cgroup.procs").write_text(pid)
        until(lambda: not (group / "cgroup.procs").read_text(), 20, "an empty group")
        group.rmdir()


def is_right(cause):
    named = holder(cause).get("thread")
    return cause["kind"] == "disk" and (named != "backup" if CONTROL else named == "backup")


def main(case):
    if LIVE:
        play(case)
    case.judge("db-1 waits for a volume that the backup keeps busy", right=is_right)


run(main)
