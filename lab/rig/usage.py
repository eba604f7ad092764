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
        """A stitcher's includes the process that answers for it."""
        helper = self.answer_process()
        own = sum(map(int, self._stat()[11:13])) / os.sysconf("SC_CLK_TCK")
        return own + (helper.cpu_seconds() if helper else 0)

    def resident_bytes(self) -> int:
        """Likewise. The program's pages, which the two share, count once."""
        helper = self.answer_process()
        own = sum(map(int, self._stat()[21:22])) * os.sysconf("SC_PAGE_SIZE")
        return own + (helper.anonymous_bytes() if helper else 0)

    def anonymous_bytes(self) -> int:
        return sum(map(int, re.findall(r"RssAnon:\s*(\d+) kB", self._read("status")))) << 10

    def answer_process(self) -> "Process | None":
        with suppress(OSError):  # A thread has just ended.
            for child in map(Process, self.children()):
                if child._read("comm") == "stitch-answers\n":
                    return child
        return None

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
