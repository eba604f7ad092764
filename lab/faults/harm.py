"""The faults. Each one ends with every process started again."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from lab.faults.observe import etcd_is_healthy, is_whole
from lab.rig.cluster import Cluster
from lab.rig.members import Member
from lab.rig.waiting import wait_until


def empty(folder: Path) -> None:
    """Keeps the folder itself, which may be a mount point."""
    for entry in folder.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


class Harm:
    def __init__(self, cluster: Cluster, seed: int, mounted: bool) -> None:
        """If `mounted`, each member's folder is a tmpfs of its own, and can be filled."""
        self.cluster = cluster
        self.random = random.Random(seed)
        self.members = cluster.nodes + cluster.etcd
        self.faults: dict[str, Callable[[], object]] = {
            "kill two stitchers": lambda: self.kill(*self.random.sample(cluster.nodes, 2)),
            "kill all stitchers": lambda: self.kill(*cluster.nodes),
            "kill all of etcd": lambda: self.kill(*cluster.etcd),
            "kill everything": lambda: self.kill(*self.members),
            "pause all of etcd, and kill a stitcher": self.kill_without_etcd,
            "damage files: a stitcher": self._on_any(self.damage, cluster.nodes),
        }
        single: dict[str, Callable[[Member], None]] = {
            "kill": self.kill,
            "kill during recovery": self.kill_twice,
            "restart": self.restart,
            "pause": self.pause,
            "wipe": self.wipe,
            "roll back": self.roll_back,
        }
        if len(cluster.nodes) > 2:
            self.faults["drain, and add anew: a stitcher"] = self._on_any(self.drain, cluster.nodes)
        if mounted:
            single["fill the disk"] = self.fill
        for whom, group in ("a stitcher", cluster.nodes), ("an etcd member", cluster.etcd):
            for name, fault in single.items():
                self.faults[f"{name}: {whom}"] = self._on_any(fault, group)

    def _on_any(self, fault: Callable[[Member], None], group: list[Member]) -> Callable[[], None]:
        return lambda: fault(self.random.choice(group))

    def linger(self) -> None:
        """Sometimes too briefly for anyone to notice, sometimes long enough for a failover."""
        time.sleep(self.random.uniform(0, self.random.choice([0.5, 2, 4])))

    def await_two_copies(self) -> None:
        """Two copies survive the loss of one disk at a time, so the last loss must be repaired."""
        wait_until(lambda: all(map(etcd_is_healthy, self.cluster.etcd)), "etcd to recover", 60)
        wait_until(lambda: is_whole(self.cluster), "two copies of everything", 60)

    def kill(self, *victims: Member) -> None:
        for victim in victims:
            victim.signal(signal.SIGKILL)
        for victim in victims:
            victim.kill()
        self.linger()
        for victim in victims:
            victim.start()

    def kill_twice(self, victim: Member) -> None:
        self.kill(victim)
        time.sleep(self.random.uniform(0, 0.4))
        self.kill(victim)

    def kill_without_etcd(self) -> None:
        for member in self.cluster.etcd:
            member.signal(signal.SIGSTOP)
        self.kill(self.random.choice(self.cluster.nodes))
        self.linger()
        for member in self.cluster.etcd:
            member.signal(signal.SIGCONT)

    def drain(self, victim: Member) -> None:
        self.await_two_copies()
        self.cluster.run("drain", "--wait=60", victim.listen)
        wait_until(lambda: not victim.alive(), "the drained stitcher to end", 30)
        empty(victim.data)
        victim.start()

    def damage(self, victim: Member) -> None:
        """Flips a bit in each of a few files."""
        self.await_two_copies()
        victim.kill()
        files = sorted(path for path in victim.data.iterdir() if path.stat().st_size)
        for path in self.random.sample(files, min(3, len(files))):
            contents = bytearray(path.read_bytes())
            contents[self.random.randrange(len(contents))] ^= 1 << self.random.randrange(8)
            path.write_bytes(contents)
        victim.start()

    def restart(self, victim: Member) -> None:
        victim.signal(signal.SIGTERM)
        wait_until(lambda: not victim.alive(), "a clean stop", 30)
        victim.start()

    def pause(self, victim: Member) -> None:
        victim.signal(signal.SIGSTOP)
        self.linger()
        self.linger()
        victim.signal(signal.SIGCONT)

    def wipe(self, victim: Member, instead: Path | None = None) -> None:
        self.await_two_copies()
        victim.kill()
        empty(victim.data)
        if instead:
            shutil.copytree(instead, victim.data, dirs_exist_ok=True)
        self.linger()
        victim.start()
        if victim in self.cluster.etcd:
            self.await_two_copies()

    def roll_back(self, victim: Member) -> None:
        snapshot = victim.data.with_suffix(".snapshot")
        victim.signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-r", victim.data, snapshot], check=True)
        victim.signal(signal.SIGCONT)
        time.sleep(self.random.uniform(0.5, 3))
        self.wipe(victim, snapshot)
        shutil.rmtree(snapshot)

    def fill(self, victim: Member) -> None:
        def resize(size: object) -> bool:
            command = ["mount", "-o", f"remount,size={size}", str(victim.data)]
            return subprocess.run(command, capture_output=True).returncode == 0

        wait_until(lambda: resize(shutil.disk_usage(victim.data).used + 4096), "a full disk")
        time.sleep(self.random.uniform(1, 5))
        resize("50%")
        if victim in self.cluster.etcd:  # etcd ends when a write fails. A stitcher must not.
            victim.kill()
            victim.start()
