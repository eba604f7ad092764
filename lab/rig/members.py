"""Stitchers and etcd members, for a cluster whose layout `stitch up` cannot give."""

from pathlib import Path

from lab.rig.processes import Daemon
from lab.rig.programs import STITCH


class Member(Daemon):
    def __init__(
        self, data: Path, command: list[str], listen: str, http: str = "", pid: int = 0
    ) -> None:
        super().__init__(data, command, pid)
        self.listen = listen
        self.http = http


def stitcher(data: Path, listen: str, http: str, *flags: str, program: str = STITCH) -> Member:
    command = [program, "serve", f"--data={data}", f"--listen={listen}", f"--http={http}"]
    return Member(data, [*command, *flags], listen, http)


def etcd_member(data: Path, listen: str, members: str, *flags: str) -> Member:
    command = [STITCH, "etcd", f"--data={data}", f"--listen={listen}", f"--members={members}"]
    return Member(data, [*command, *flags], listen)
