"""Hosts that are network namespaces on one bridge, with no route out, and their recorders."""

import os
import shlex
import signal
import socket
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from lab.rig.hosts import await_tracing, record_command
from lab.rig.processes import Child, spawn
from lab.rig.waiting import wait_until

NETWORK = "10.83.0."
USERS = [f"{NETWORK}{number}" for number in range(200, 220)]
OUTSIDE = "outside"  # Runs what is not traced.
OWN_QUARTER = 3  # Of the CPUs. The users have it, and whatever has no host.


def as_user(name: str, group: str = "") -> str:
    return f"setpriv --reuid {name} --regid {group or name} --clear-groups"


class Estate(ExitStack):
    """The caller is alone in network, mount and PID namespaces, whose end ends every host.

    `places` says which quarters of `cpus` each host has, with its recorder.
    """

    def __init__(
        self, places: Mapping[str, Sequence[int]], cpus: Sequence[int], logs: Path
    ) -> None:
        super().__init__()
        quarters = [cpus[n % len(cpus) :: 4] for n in range(4)]
        self.cpus = {host: [c for n in own for c in quarters[n]] for host, own in places.items()}
        self.address = {host: f"{NETWORK}{10 + n}" for n, host in enumerate(places)}
        self.logs = logs
        self.work = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="apps-")))
        self.work.chmod(0o755)
        self._scopes: dict[str, list[str]] = {}
        self._recorders: list[Child] = []
        self.callback(self._end_all)
        os.sched_setaffinity(0, quarters[OWN_QUARTER])
        self._connect()

    def _connect(self) -> None:
        self.shell("ip link set lo up; mkdir -p /run/netns; mount -t tmpfs none /run/netns")
        self.shell("mount -t tmpfs none /dev/shm; ip link add br0 up type bridge")
        for address in [f"{NETWORK}1", *USERS]:
            self.shell(f"ip address add {address}/24 dev br0")
        names = "".join(f"{address} {host}\n" for host, address in self.address.items())
        self.write("hosts", f"127.0.0.1 localhost {socket.gethostname()}\n{names}")
        self.write("resolv.conf", "nameserver 127.0.0.1\n")
        self.shell("mount --bind hosts /etc/hosts; mount --bind resolv.conf /etc/resolv.conf")
        for number, (host, address) in enumerate(self.address.items()):
            self.shell(
                f"ip netns add {host};"
                f"ip link add v{number} master br0 up type veth peer eth0 netns {host};"
                f"ip -n {host} address add {address}/24 dev eth0;"
                f"ip -n {host} link set eth0 up; ip -n {host} link set lo up"
            )

    def write(self, name: str, text: str) -> None:
        (self.work / name).parent.mkdir(parents=True, exist_ok=True)
        (self.work / name).write_text(text)

    def shell(self, command: str, given: str = "") -> str:
        """The output of an untraced command that must succeed."""
        done = subprocess.run(
            ["sh", "-ec", command], cwd=self.work, input=given, text=True, capture_output=True
        )
        if done.returncode:
            raise RuntimeError(f"{command}\n{(done.stdout + done.stderr)[-3000:]}")
        return done.stdout

    def _on(self, host: str) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, self.cpus[host])), "ip", "netns", "exec", host]

    def serve(self, host: str, command: str, *flags: str) -> None:
        """Starts all that a host runs. The flags are its collector's, if not just a tier."""
        # The shell outlives its servers, as a host does.
        lasting = [*self._on(host), "sh", "-c", f"{command} & sleep infinity"]
        child = spawn(lasting, self.logs / f"{host}.log", cwd=self.work, start_new_session=True)
        tier = f"--tier={host.rpartition('-')[0]}"
        self._scopes[host] = [*(flags or [tier]), f"--pid={child.pid}"]

    def beside(self, stack: ExitStack, command: str) -> None:
        """Starts an untraced command, which ends with the stack."""
        log = self.logs / f"{OUTSIDE}.log"
        child = spawn(["sh", "-c", command], log, cwd=self.work, start_new_session=True)
        stack.callback(os.killpg, child.pid, signal.SIGKILL)

    def await_port(self, host: str, port: int) -> None:
        probe = f"ip netns exec {host} ss -Hltn sport = :{port}; sleep 0.2"
        wait_until(lambda: self.shell(probe).strip(), f"{host}:{port}; see {self.logs}", 300)

    def pid_of(self, host: str, name: str) -> int:
        pids = self.shell(f"ip netns pids {host}").split()
        return next(
            int(pid) for pid in pids if Path(f"/proc/{pid}/comm").read_text() == name + "\n"
        )

    def make_certificate(self) -> None:
        """edge.crt and edge.key."""
        self.shell(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge"
            " -keyout edge.key -out edge.crt"
        )

    def trace(self, recordings: Path, flags: str) -> None:
        logs = {host: self.logs / f"{host}.record.log" for host in self._scopes}
        for host, scope in self._scopes.items():
            command = record_command(recordings / f"{host}.stitch", host, *scope)
            self._recorders.append(
                spawn([*self._on(host), *command, *shlex.split(flags)], logs[host])
            )
        for log in logs.values():
            await_tracing(log)

    def stop_tracing(self) -> None:
        for recorder in self._recorders:
            recorder.terminate()
        for recorder in self._recorders:
            recorder.wait()

    def _end_all(self) -> None:
        self.stop_tracing()
        for host in self.address:
            self.shell(f"ip netns pids {host} | xargs -r kill -KILL || true")
