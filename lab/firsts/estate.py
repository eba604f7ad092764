"""Starts, traces and removes the hosts. Each is a cgroup (v1) with an address on loopback."""

import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from lab.firsts.programs import AS_NOBODY, BUILT, POSTGRES, SERVICES, STITCH, shell

CONTROLLERS = ("cpu", "cpuacct", "freezer", "blkio")
OUTSIDE = "outside"  # Runs what is not traced.
PSQL = f"{POSTGRES}/psql -qX -h 127.0.1.10 -U shop postgres"
REDIS = "redis-cli -h 127.0.1.11"
JAVA = "java -Xmx800m -XX:+PreserveFramePointer -Dsun.net.httpserver.nodelay=true"

# Host, command, and where it listens. A stage needs the stages before it.
STAGES: list[list[tuple[str, str, tuple[str, int] | None]]] = [
    [
        (OUTSIDE, f"{BUILT}/partner", ("127.0.2.1", 9100)),
        (
            "db-1",
            f"{AS_NOBODY} {POSTGRES}/postgres -D data -h 127.0.1.10 -k '' -c jit=off"
            " -c synchronous_commit=off -c max_parallel_workers_per_gather=0 -c fsync=off",
            ("127.0.1.10", 5432),
        ),
        (
            "sessions-1",
            "redis-server --bind 127.0.1.11 --save '' --enable-debug-command yes"
            " --protected-mode no",
            ("127.0.1.11", 6379),
        ),
        ("cache-1", "memcached -u nobody -l 127.0.1.12 -t 2", ("127.0.1.12", 11211)),
        ("broker-1", "nats-server -a 127.0.1.13", ("127.0.1.13", 4222)),
        ("pricing-1", f"{BUILT}/pricing 127.0.1.5:9005", ("127.0.1.5", 9005)),
        ("pricing-2", f"{BUILT}/pricing 127.0.1.6:9006", ("127.0.1.6", 9006)),
        ("media-1", f"{BUILT}/media", ("127.0.1.7", 9007)),
        ("edge-1", f"nginx -e stderr -p $PWD -c {SERVICES}/nginx.conf", ("127.0.1.1", 8000)),
        (
            "orders-1",
            f"/usr/bin/python3 -B -m gunicorn --pythonpath {SERVICES}"
            f" -c {SERVICES}/gunicorn_settings.py orders",
            ("127.0.1.8", 9008),
        ),
    ],
    [
        ("stock-1", f"{BUILT}/stock", None),
        ("catalog-1", f"{BUILT}/catalog", ("127.0.1.4", 9004)),
        ("web-1", f"node --perf-basic-prof {SERVICES}/web.js 1", ("127.0.1.2", 9002)),
        ("web-2", f"node --perf-basic-prof {SERVICES}/web.js 2", ("127.0.1.3", 9003)),
        (
            "accounts-1",
            f"{JAVA} -cp {BUILT}:/usr/share/java/postgresql.jar Accounts | {BUILT}/shipper",
            ("127.0.1.9", 9009),
        ),
    ],
]
JOBS = (
    f"while sleep 2; do {PSQL} -c 'select count(*) from reviews'; {REDIS} info;"
    " head -c 300000 /dev/urandom | gzip; done >/dev/null"
)
HOSTS = sorted({host for stage in STAGES for host, _, _ in stage} - {OUTSIDE} | {"jobs-1"})


def tier_of(host: str) -> str:
    return host.rpartition("-")[0]


def wait_for(what: str, ready: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.05)


def listens(address: tuple[str, int]) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


class Estate(ExitStack):
    """One run's hosts. The caller is in network and mount namespaces of its own."""

    def __init__(self, results: Path) -> None:
        super().__init__()
        self.results = results
        self.work = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="firsts-")))
        self.children: list[subprocess.Popen[bytes]] = []
        self.recorders: list[subprocess.Popen[bytes]] = []

    def cgroup(self, host: str, controller: str = "cpu") -> Path:
        return Path("/sys/fs/cgroup", controller, self.work.name, host)

    def pids(self, host: str) -> list[int]:
        return [int(pid) for pid in (self.cgroup(host) / "cgroup.procs").read_text().split()]

    def run(self, host: str, command: str) -> None:
        """Starts a shell command on a host."""
        joins = "".join(f"echo $$ >{self.cgroup(host, c)}/cgroup.procs;" for c in CONTROLLERS)
        with (self.results / f"{host}.log").open("ab") as log:
            self.children.append(
                subprocess.Popen(
                    ["sh", "-c", joins + command], cwd=self.work, stdout=log, stderr=log
                )
            )

    def switch_on(self, incident: str) -> None:
        """Every service polls this file, as it would a feature flag."""
        (self.work / "next").write_text(incident)
        (self.work / "next").rename(self.work / "incident")

    def start(self) -> None:
        self.work.chmod(0o755)
        self.switch_on("")
        (self.work / "template.html").write_text("<p>shop</p>" * 200)
        (self.work / "resolv.conf").write_text("nameserver 127.0.2.53\n")
        shell(f"mount -t tmpfs shm /dev/shm; ip link set lo up; tar xf {BUILT}/data.tar", self.work)
        shell("mount --bind resolv.conf /etc/resolv.conf", self.work)
        self.callback(shell, "umount /etc/resolv.conf /dev/shm")
        for controller in CONTROLLERS:
            for host in ["", OUTSIDE, *HOSTS]:
                if not self.cgroup(host, controller).exists():
                    self.cgroup(host, controller).mkdir()
                    self.callback(self.cgroup(host, controller).rmdir)
        self.callback(self.stop)
        # Without this the whole estate would weigh as much as one thread outside it.
        (self.cgroup("") / "cpu.shares").write_text(str(1024 * len(HOSTS)))
        for stage in STAGES:
            for host, command, _ in stage:
                self.run(host, command)
            for host, _, address in stage:
                wait_for(host, lambda: address is None or listens(address))
            ready = [f"{POSTGRES}/pg_isready", "-qh", "127.0.1.10", "-U", "shop", "-d", "postgres"]
            wait_for("the database", lambda: subprocess.call(ready) == 0)
        shell(f"{REDIS} debug populate 600000 session")

    def trace(self) -> None:
        for pid in self.pids("accounts-1"):
            if Path(f"/proc/{pid}/comm").read_text() == "java\n":
                shell(f"jcmd {pid} Compiler.perfmap")
        for host in HOSTS:
            flags = f"--host {host} --tier {tier_of(host)} --cgroup {self.cgroup(host)}".split()
            output = self.results / "recordings" / f"{host}.stitch"
            output.parent.mkdir(exist_ok=True)
            with (self.results / f"{host}.record.log").open("wb") as log:
                self.recorders.append(
                    subprocess.Popen(
                        [str(STITCH), "record", "--output", str(output), *flags], stderr=log
                    )
                )
        for host in HOSTS:
            path = self.results / f"{host}.record.log"
            wait_for(f"the collector of {host}", lambda: "tracing as host" in path.read_text())

    def start_background(self) -> None:
        """Comes with the load, so that no recording begins with health checks alone."""
        self.run(OUTSIDE, f"{BUILT}/monitor")
        self.run("jobs-1", JOBS)

    def kill_all(self) -> bool:
        """Ends what is in the estate's own cgroups, and says whether they were empty."""
        pids = [pid for host in [OUTSIDE, *HOSTS] for pid in self.pids(host)]
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            Path(f"/tmp/perf-{pid}.map").unlink(missing_ok=True)
        return not pids

    def stop(self) -> None:
        for recorder in self.recorders:
            recorder.terminate()
        for recorder in self.recorders:
            recorder.wait()
        for host in HOSTS:
            (self.cgroup(host, "freezer") / "freezer.state").write_text("THAWED")
        wait_for("the hosts to end", self.kill_all)
        for child in self.children:
            child.wait()
