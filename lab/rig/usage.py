"""What the kernel says of a process. One that has ended uses nothing."""

import os
import re
from contextlib import suppress
from pathlib import Path


class Process:
    def __init__(self, pid: int) -> None:
        self.pid = pid

    def _read(self, name: str) -> str:
        try:
            return Path(f"/proc/{self.pid}/{name}").read_text()
        except OSError:
            return ""

    def _stat(self) -> list[str]:
        return self._read("stat").rpartition(")")[2].split()

    def born(self) -> int:
        """In ticks since the boot. It tells a process from a later one with its pid."""
        return sum(map(int, self._stat()[19:20]))

    def cpu_seconds(self) -> float:
        return sum(map(int, self._stat()[11:13])) / os.sysconf("SC_CLK_TCK")

    def resident_bytes(self) -> int:
        return sum(map(int, self._stat()[21:22])) * os.sysconf("SC_PAGE_SIZE")

    def peak_resident_bytes(self) -> int:
        """Raises ProcessLookupError once it has ended, lest a limit seem to hold."""
        if mark := re.search(r"VmHWM:\s*(\d+) kB", self._read("status")):
            return int(mark[1]) << 10
        raise ProcessLookupError(self.pid)

    def children(self) -> list[int]:
        lists = Path(f"/proc/{self.pid}/task").glob("*/children")
        return [int(child) for path in lists for child in path.read_text().split()]

    def has_socket(self, inode: int) -> bool:
        with suppress(OSError):
            for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
                with suppress(OSError):
                    if os.readlink(descriptor) == f"socket:[{inode}]":
                        return True
        return False
