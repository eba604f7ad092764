"""Stitchers and etcd members behind relays, each restarted as by a supervisor."""

import contextlib
import os
import ssl
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from lab.rig.clocks import follow_clock, set_clock
from lab.rig.disks import Disk
from lab.rig.hosts import collect_command
from lab.rig.members import Member, etcd_member, stitcher
from lab.rig.processes import Daemon
from lab.rig.programs import STITCH
from lab.rig.relay import CLIENT, Links
from lab.witness.history import History

Value = TypeVar("Value")
Tethered = TypeVar("Tethered", bound=Daemon)
PATIENCE = 90  # Seconds that a mended cluster gets for each step.
ETCD_PORTS = range(17300, 17306, 2)
TRAFFIC = ("--", sys.executable, str(Path(__file__).with_name("traffic.py")))


def tether(process: Tethered) -> Tethered:
    """Its signals will reach its descendants, and it will die with the thread that starts it."""
    process.command[:0] = ["setpriv", "--pdeathsig=KILL"]
    process.options |= {"stdin": subprocess.PIPE, "start_new_session": True}
    return process


class Client(Daemon):
    """A sender. `output` has what it has printed since its last start."""

    def __init__(self, folder: Path, name: str, command: list[str]) -> None:
        self.output = folder / f"{name}.out"
        super().__init__(folder / name, list(command), output=self.output)
        tether(self)

    def start(self, *flags: str) -> None:
        self.output.write_text("")
        super().start(*flags)


class Stage:
    def __init__(
        self,
        folder: Path,
        history: History,
        nodes: int,
        flags: list[str],
        tls: bool,
        file_systems: tuple[str, ...],
    ) -> None:
        """With `file_systems`, each stitcher has one of its own."""
        self.folder = folder
        self.history = history
        # An address of this process's own, so that no port is taken while a member is down.
        self.ip = "127.{}.{}.{}".format(*(os.getpid() + (64 << 16)).to_bytes(3))
        self.links = Links(self._owner_of)
        self.etcd: list[Member] = []
        self.nodes: list[Member] = []
        self.zones: dict[Member, str] = {}
        self.clients: list[Client] = []
        self.wanted: set[Member] = set()  # Those that are restarted if they end.
        self._peaks: Counter[str] = Counter()  # Of resident memory, in any of a member's lives.
        self.killed_streams: dict[str, str] = {}  # With their hosts.
        self.address = self._addresses(range(17100, 17100 + nodes))
        self.certs = folder / "certs" if tls else None
        if self.certs:
            hosts = f"--etcd-hosts={self.ip},127.0.0.1"
            command = [STITCH, "certs", f"--output={self.certs}", hosts]
            subprocess.run(command, check=True, capture_output=True)
        self.disks = {
            f"node-{index}": Disk(folder / f"disk-{index}", file_system)
            for index, file_system in enumerate(file_systems)
        }
        for index, port in enumerate(ETCD_PORTS):
            self._add_etcd(f"etcd-{index}", port)
        for index in range(nodes):
            self._add_node(f"node-{index}", 17000 + index, flags)
        self.http = {node.name: node.http for node in self.nodes}

    def role(self, name: str) -> list[str]:
        """The flags that a command needs to act in that role."""
        return [f"--certs={self.certs / name}"] if self.certs else []

    def tls(self, role: str) -> ssl.SSLContext | None:
        if not self.certs:
            return None
        context = ssl.create_default_context(cafile=self.certs / role / "ca.pem")
        context.load_cert_chain(self.certs / role / "cert.pem", self.certs / role / "key.pem")
        return context

    def _addresses(self, ports: range) -> str:
        return ",".join(f"{self.ip}:{port}" for port in ports)

    def _add_etcd(self, name: str, port: int) -> None:
        place = self.folder / name, f"{self.ip}:{port}", self._addresses(ETCD_PORTS)
        self.etcd.append(tether(etcd_member(*place, *self.role("etcd"))))
        self.links.relay(name, (self.ip, port + 100), (self.ip, port))

    def _add_node(self, name: str, port: int, flags: list[str]) -> None:
        data = (self.disks[name].folder if self.disks else self.folder) / name
        node = stitcher(data, f"{self.ip}:{port}", f"{self.ip}:{port + 200}", *flags)
        node.command += [*self.role("stitcher"), f"--advertise={self.ip}:{port + 100}"]
        node.command += [f"--etcd={self._addresses(range(17400, 17406, 2))}"]
        node.log = self.folder / f"{name}.log"
        self.nodes.append(tether(node))
        self.links.relay(name, (self.ip, port + 100), (self.ip, port))

    def _owner_of(self, inode: int) -> str:
        return next(
            (n.name for n in self.nodes if n in self.wanted and n.has_socket(inode)), CLIENT
        )

    def deal_zones(self, count: int) -> None:
        """Call it before `start`."""
        for index, node in enumerate(self.nodes):
            self.zones[node] = f"zone-{index % count}"
            node.command.append(f"--zone={self.zones[node]}")

    def fake_clocks(self) -> None:
        """Lets `set_clock` work. Call it before `start`."""
        for node in self.nodes:
            self.set_clock(node, 0)
            variables = follow_clock(node.log.with_suffix(".clock"), at_once=False)
            node.options["env"] = os.environ | variables

    def set_clock(self, node: Member, seconds: int) -> None:
        """Puts its wall clock off by so much, within two seconds."""
        set_clock(node.log.with_suffix(".clock"), seconds)
        self.history.add("clock", who=node.name, off=seconds)

    def bootstrap(self) -> None:
        for member in self.etcd:
            self.start(member, "--bootstrap")
        for node in self.nodes:
            self.start(node)

    def start(self, member: Member, *flags: str) -> None:
        member.start(*flags)
        self.wanted.add(member)

    def kill(self, member: Member) -> None:
        self._measure(member)
        self.wanted.discard(member)
        member.kill()

    def _measure(self, member: Member) -> None:
        """Reads the kernel's high-water mark, which misses no peak of a process that still runs."""
        with contextlib.suppress(ProcessLookupError):
            if member.alive():
                self._peaks |= Counter({member.name: member.peak_resident_bytes()})

    def client(self, name: str, command: list[str]) -> Client:
        process = Client(self.folder, name, command)
        process.start()
        self.clients.append(process)
        return process

    def collector(self, host: str, *flags: str, program: str = STITCH) -> Client:
        """Its spool is its `data`."""
        command = collect_command(self.address, self.folder / host, host, program=program)
        return self.client(host, [*command, "--ring-size=256K", *flags])

    def wait(self, seconds: float) -> None:
        """Meanwhile restarts, and records, any member that ends by itself."""
        for _ in range(round(seconds * 10)):
            time.sleep(0.1)
            for node in self.nodes:
                self._measure(node)
            for member in self.nodes + self.etcd:
                if member in self.wanted and (code := member.child.poll()) is not None:
                    said = member.log.read_text(errors="replace").splitlines()[-1:]
                    self.history.add("exit", who=member.name, code=code, said="".join(said))
                    member.start()

    def wait_for(self, what: str, condition: Callable[[], Value]) -> Value:
        """Returns its first true value."""
        deadline = time.monotonic() + PATIENCE
        while not (value := condition()):
            if time.monotonic() > deadline:
                raise TimeoutError(what)
            self.wait(0.3)
        return value

    def close(self) -> None:
        for client in self.clients:
            client.kill()
        for member in self.nodes + self.etcd:
            self.kill(member)
        for node in self.nodes:
            self.history.add("memory", node=node.name, peak=self._peaks[node.name])
