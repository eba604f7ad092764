"""What a scenario does to the machine around its hosts, inside the run's own namespaces."""

import fcntl
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections import deque
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Callable, Iterator, Optional

from lab.rig.clocks import follow_clock, set_clock
from lab.rig.namespaces import enter_new_network
from lab.rig.network import nft, port_of
from lab.suite.run import NICENESS, Run

MIRROR = "10.9.0.2"  # A packet sent here comes back from here.
FIREWALLED = "10.9.1.2"
CGROUPS = Path("/sys/fs/cgroup")
UNIFIED = (CGROUPS / "cgroup.controllers").exists()
SHARES_OF_NICENESS = round(1024 * 1.25**-NICENESS)


def beside(run: Run, body: Callable[[], None]) -> int:
    """Runs `body` in an untraced process until the run ends. Returns its pid."""
    process = multiprocessing.Process(target=body, daemon=True)
    process.start()
    run.callback(process.terminate)
    assert process.pid is not None
    return process.pid


def reuse_pids(run: Run) -> None:
    """Winds the namespace's counter back all the time, so that each fork takes a pid just freed."""

    def wind_back() -> None:
        while True:
            Path("/proc/sys/kernel/ns_last_pid").write_text(str(os.getpid()))
            time.sleep(0.001)

    beside(run, wind_back)


@contextmanager
def client_ports(first: int, count: int) -> Iterator[None]:
    """Meanwhile, this network namespace has no others for new connections."""
    setting = Path("/proc/sys/net/ipv4/ip_local_port_range")
    before = setting.read_text()
    setting.write_text(f"{first} {first + count - 1}")
    yield
    setting.write_text(before)


def behind_nat(address: str) -> str:
    """Another address for the server, through which it sees another client address and port too."""
    port, table = port_of(address), f"nat{port_of(address)}"
    rules = f"""table ip {table} {{
        chain out {{
          type nat hook output priority -100; ip daddr 127.9.9.9 tcp dport {port} dnat to {address}
        }}
        chain post {{
          type nat hook postrouting priority 100; tcp dport {port} snat to 127.8.8.8 fully-random
        }}
      }}"""
    nft(rules)
    return f"127.9.9.9:{port}"


def _open_tunnel(name: str, address: str) -> int:
    set_interface, tun_without_header = 0x400454CA, 0x1001
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, set_interface, struct.pack("16sH22x", name.encode(), tun_without_header))
    for command in f"address add {address}/24 dev {name}", f"link set {name} up":
        subprocess.run(["ip", *command.split()], check=True)
    return tun


def _shift_numbers(packet: bytes, sequence: int, acknowledged: int) -> bytes:
    """Adds to those of a TCP packet in IPv4, and mends its checksum."""
    at = (packet[0] & 15) * 4
    *old, between, checksum = struct.unpack_from("!II4sH", packet, at + 4)
    new = (old[0] + sequence) % 2**32, (old[1] + acknowledged) % 2**32
    fields = struct.pack("!II4sH", *new, between, (checksum + sum(old) - sum(new)) % 0xFFFF)
    return packet[: at + 4] + fields + packet[at + 18 :]


@contextmanager
def behind_firewall(run: Run) -> Iterator[str]:
    """Gives an address for servers. What is started afterwards is in another network namespace,
    and reaches them through a firewall that rewrites the sequence numbers of both ends."""
    inner = _open_tunnel("inner", FIREWALLED)
    yield FIREWALLED
    enter_new_network()
    outer = _open_tunnel("outer", "10.9.1.1")
    Path("/proc/sys/net/ipv4/tcp_sack").write_text("0")  # Its options have numbers too.
    shifts = {tun: run.random.getrandbits(32) for tun in (inner, outer)}

    def forward() -> None:
        while True:
            for source in select.select([inner, outer], [], [])[0]:
                packet, sink = os.read(source, 65536), inner + outer - source
                if packet[0] >> 4 == 4 and packet[9] == socket.IPPROTO_TCP:
                    os.write(sink, _shift_numbers(packet, shifts[source], -shifts[sink]))

    beside(run, forward)


def start_mirror(run: Run, delay: Callable[[], Optional[float]]) -> None:
    """Servers that listen on every address are then reached at MIRROR.

    Each packet is `delay()` seconds late, or lost if that is None.
    """
    tun = _open_tunnel("mirror", "10.9.0.1")

    def reflect() -> None:
        held: deque[tuple[float, bytes]] = deque()
        while True:
            patience = max(held[0][0] - time.monotonic(), 0) if held else None
            if select.select([tun], [], [], patience)[0]:
                old = os.read(tun, 65536)
                if old[0] >> 4 == 4 and (late := delay()) is not None:
                    # Swapping IPv4 addresses changes no checksum.
                    new = old[:12] + old[16:20] + old[12:16] + old[20:]
                    held.append((time.monotonic() + late, new))
            while held and held[0][0] <= time.monotonic():
                os.write(tun, held.popleft()[1])

    beside(run, reflect)


def start_neighbour(run: Run, tids: list[int], active: Callable[[], bool], seconds: float) -> int:
    """Confines threads to one CPU, which a process takes in bursts while `active()`."""
    cpu = {run.random.choice(sorted(os.sched_getaffinity(0)))}
    for tid in tids:
        os.sched_setaffinity(tid, cpu)

    def burn() -> None:
        Path("/proc/self/comm").write_text("neighbour")
        os.sched_setaffinity(0, cpu)
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while True:
            time.sleep(0.25)
            end = time.monotonic() + seconds * active()
            while time.monotonic() < end:
                pass

    return beside(run, burn)


def _join_cgroup(run: Run, pid: int, controller: str) -> Path:
    parent = CGROUPS if UNIFIED else CGROUPS / controller
    group = parent / run.scratch.name
    group.mkdir()
    run.callback(group.rmdir)
    (group / "cgroup.procs").write_text(str(pid))

    def leave() -> None:
        for member in (group / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (parent / "cgroup.procs").write_text(member)

    run.callback(leave)
    return group


def cpu_limiter(run: Run, pid: int, microseconds: int) -> Callable[[], object]:
    """Returns what holds the process to so much CPU in each 100 ms."""
    group = _join_cgroup(run, pid, "cpu")
    # Niceness counts only within a group, so it takes a weight to keep the run's priority.
    name, weight = ("cpu.weight.nice", NICENESS) if UNIFIED else ("cpu.shares", SHARES_OF_NICENESS)
    (group / name).write_text(str(weight))
    quota = group / ("cpu.max" if UNIFIED else "cpu.cfs_quota_us")
    return lambda: quota.write_text(str(microseconds))


def disk_limiter(run: Run, pid: int, rate: int, way: str = "write") -> Callable[[], object]:
    """Returns what holds the process to so many writes or reads a second on the scratch disk."""
    number = run.scratch.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = ((device.parent if (device / "partition").exists() else device) / "dev").read_text()
    group = _join_cgroup(run, pid, "blkio")
    limit = group / ("io.max" if UNIFIED else f"blkio.throttle.{way}_iops_device")
    return lambda: limit.write_text(f"{disk.strip()} {f'{way[0]}iops=' * UNIFIED}{rate}")


def set_wall_clock(run: Run, host: str, seconds: float) -> None:
    """Puts the wall clock of a host's collector off by so much. Call it first before the start."""
    offset = run.scratch / f"{host}.clock"
    set_clock(offset, seconds)
    run.collector_environment[host] = follow_clock(offset, at_once=True)
