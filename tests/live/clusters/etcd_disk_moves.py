"""The disk of etcd's only member is started at another address, and a new member at its old one.

Both must then serve. CONTROL=1: the disk stays where it was.
"""

import time

from tests.live.support.script import CONTROL, STITCH, kill, run, spawn, until, verdict

OLD, NEW = "127.0.0.1:22100", "127.0.0.1:22102"


def start(folder, address, members, *flags):
    place = f"--data={folder}", f"--listen={address}", f"--members={members}"
    return spawn([STITCH, "etcd", *place, *flags], folder)


def serves(address):
    return run("etcdctl", f"--endpoints={address}", "put", "key", "1").returncode == 0


first = start("survivor", OLD, OLD, "--bootstrap")
until(lambda: serves(OLD), 40, "the first member")
kill(first)
time.sleep(1)
here, other = (OLD, NEW) if CONTROL else (NEW, OLD)
survivor = start("survivor", here, f"{OLD},{NEW}")
until(lambda: serves(here), 40, "the survivor")
second = start("second", other, f"{OLD},{NEW}")
until(lambda: survivor.poll() or second.poll() or serves(other), 60, "an outcome")
verdict(serves(here) and serves(other), f"their exit codes are {survivor.poll()}, {second.poll()}")
