"""Addresses, listeners and packet filters of the caller's network namespace."""

import os
import socket
import subprocess
from contextlib import suppress
from itertools import islice
from pathlib import Path

from lab.rig.ports import single_ports


def free_port() -> int:
    for port in islice(single_ports(), 1000):
        with suppress(OSError), socket.socket() as probe:
            probe.bind(("", port))
            return port
    raise OSError("all of this process's ports are in use")


def free_address() -> str:
    return f"127.0.0.1:{free_port()}"


def port_of(address: str) -> int:
    return int(address.rpartition(":")[2])


def host_and_port(address: str) -> tuple[str, int]:
    return address.rpartition(":")[0], port_of(address)


def listening(port: int) -> bool:
    """Asks the kernel, since a connection would show in a recording."""
    rows = "".join(Path("/proc/net", name).read_text() for name in ("tcp", "tcp6")).splitlines()
    return any(row[1].endswith(f":{port:04X}") and row[3] == "0A" for row in map(str.split, rows))


def is_listening(address: str) -> bool:
    """It may be the path of a Unix socket."""
    return os.path.exists(address) if address.startswith("/") else listening(port_of(address))


def nft(rules: str) -> None:
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input=rules, text=True, check=True)
