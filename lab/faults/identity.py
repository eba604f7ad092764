"""Random orders of rename, enrol, revoke, new key, move, reuse of a name and restart.

Meanwhile hosts are cut off, stitchers are down, and etcd loses its disks or its latest writes.
Real collectors trace a server each, and an untraced client counts its requests. Every one of them
must be listed once at the end, with `--late` only if its host was cut off. It needs root.
"""

import argparse
import contextlib
import hmac
import http.client
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.hosts import collect_command
from lab.rig.namespaces import enter_new_network
from lab.rig.network import free_address, host_and_port, listening, nft
from lab.rig.processes import Daemon, stop
from lab.rig.programs import STITCH, output, run
from lab.rig.waiting import wait_until

NAMES = ("web", "db", "api")
BURST = 5  # Requests to each server after each step.
UNSPOOLED = 2  # Seconds, within which a collector has written an event to its spool.
PATIENCE = 60
WAIT = 6  # Seconds of --wait-for-hosts.
FIRST_GROUP = 61000  # The packet filter knows a collector by its group.


class Machine:
    def __init__(self, folder: Path, cluster: Cluster, name: str, group: int) -> None:
        folder.mkdir()
        self.folder, self.cluster, self.name = folder, cluster, name
        self.address = free_address()
        ip, port = host_and_port(self.address)
        command = [sys.executable, "-m", "http.server", f"--bind={ip}", str(port)]
        self.server = Daemon(folder / "server", command, cwd=folder)
        self.server.start()
        wait_until(lambda: listening(port), "a server")
        self.spool, self.certs = folder / "spool", folder / "certs"
        self.collector = Daemon(folder / "collector", [], group=group)
        self.group, self.cut_off = group, False
        self.collector.log.touch()

    def enrol(self, name: str) -> None:
        certs = self.cluster.data.parent / "certs/enrol"
        place = f"--cluster={self.cluster.address}", f"--certs={certs}", f"--output={self.certs}"
        done = run(STITCH, "enrol", *place, f"--host={name}", timeout=120)
        if done.returncode:
            raise RuntimeError(f"enrol: {done.stderr}")

    def start(self) -> None:
        flags = f"--certs={self.certs}", f"--pid={self.server.pid}", "--ring-size=256K"
        self.collector.command = collect_command(
            self.cluster.address, self.spool, self.name, *flags
        )
        before = self.collector.log.read_text().count("tracing as")
        self.collector.start()
        wait_until(lambda: self.collector.log.read_text().count("tracing as") > before, "tracing")

    def stop(self) -> None:
        stop(self.collector.child)

    def crash(self) -> None:
        time.sleep(UNSPOOLED)
        self.collector.kill()

    def toggle_cut(self) -> None:
        self.cut_off = not self.cut_off
        chain = f"type filter hook output priority 0; meta skgid {self.group} reject with tcp reset"
        table = f"table inet cut{self.group}"
        nft(f"{table} {{\n chain out {{\n {chain}\n }}\n }}" if self.cut_off else f"delete {table}")

    def ask(self) -> None:
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=30)) as link:
            link.request("GET", "/")
            link.getresponse().read()


class Trial:
    def __init__(self, folder: Path, cluster: Cluster, seed: int) -> None:
        self.folder, self.cluster, self.dice = folder, cluster, random.Random(seed)
        self.all: list[Machine] = []
        self.live: list[Machine] = []
        self.made: Counter[str] = Counter()  # By the server's address.
        self.story: list[str] = []
        self.were_cut: set[Machine] = set()
        self.away = False  # Whether the stitchers are down.

    def play(self, steps: int) -> list[str]:
        """Returns what is wrong."""
        for name in NAMES[:2]:
            self.add(name)
        anywhere = self.rename, self.restart, self.crash, self.move, self.outage, self.cut, self.cut
        connected = self.enrol, self.new_key, self.revoke, self.reuse, self.lose_etcd, self.retire
        for _ in range(steps):
            step: Callable[[Machine], None]
            step = self.dice.choice(anywhere if self.away else anywhere + connected)
            machine = self.dice.choice(self.live)
            forgotten = step in connected and step != self.lose_etcd and self.dice.random() < 0.4
            self.story.append(
                f"{step.__name__} {machine.folder.name}{' (etcd forgets)' * forgotten}"
            )
            with self.etcd_going_back() if forgotten else contextlib.nullcontext():
                step(machine)
            for machine in self.live:
                for _ in range(BURST):
                    machine.ask()
                self.made[machine.address] += BURST
        if self.away:
            self.outage(self.live[0])
        for machine in self.live:
            if machine.cut_off:
                machine.toggle_cut()
        return self.judge()

    def add(self, name: str) -> None:
        index = len(self.all)
        machine = Machine(self.folder / f"m{index}", self.cluster, name, FIRST_GROUP + index)
        self.all.append(machine)
        self.live.append(machine)
        machine.enrol(name)
        machine.start()
        self.id_of(machine)

    def listed(self, *flags: str) -> Counter[str]:
        rows = self.cluster.lines("requests", "--origin=all", "--range=-1h..now", *flags)
        return Counter(row["hops"][0]["server"] for row in rows)

    def id_of(self, machine: Machine) -> str:
        """As docs/formats/spool.md derives it. Waits until `status` has it."""
        (key,) = machine.spool.glob("*.key")
        digest = hmac.digest(bytes.fromhex(key.stem), b"host", "sha256")
        name = f"{int.from_bytes(digest[:8], 'little') | 1:016x}"
        wait_until(
            lambda: any(row["id"] == name for row in self.cluster.json("status")["hosts"]),
            f"a stream of {machine.folder.name}",
            PATIENCE,
        )
        return name

    def rename(self, machine: Machine) -> None:
        machine.name = self.dice.choice(NAMES)
        self.dice.choice([self.restart, self.crash])(machine)

    def restart(self, machine: Machine) -> None:
        machine.stop()
        machine.start()

    def crash(self, machine: Machine) -> None:
        machine.crash()
        machine.start()

    def move(self, machine: Machine) -> None:
        """It goes on from a copy of its spool."""
        self.dice.choice([machine.stop, machine.crash])()
        old, machine.spool = machine.spool, Path(f"{machine.spool}+")
        output("cp", "-a", old, machine.spool)
        shutil.rmtree(old)
        machine.start()

    def outage(self, _: Machine) -> None:
        """Begins one, or ends it."""
        self.away = not self.away
        for node in self.cluster.nodes:
            node.kill() if self.away else node.start()
        if not self.away:
            self.await_stitchers()

    def cut(self, machine: Machine) -> None:
        """Begins one that outlasts the wait, or ends it."""
        machine.toggle_cut()
        self.were_cut.add(machine)
        time.sleep(WAIT + 2 if machine.cut_off else 0)

    def retire(self, machine: Machine) -> None:
        """By mistake, while it is only cut off."""
        if not machine.cut_off:
            self.cut(machine)
        self.cluster.run("retire", self.id_of(machine))

    @contextlib.contextmanager
    def etcd_going_back(self) -> Iterator[None]:
        """To its state before the block."""
        members = self.cluster.etcd
        for member in members:
            member.signal(signal.SIGSTOP)
        for member in members:
            shutil.copytree(member.data, f"{member.data}.saved")
        for member in members:
            member.signal(signal.SIGCONT)
        yield
        for member in members:
            member.kill()
            shutil.rmtree(member.data)
            Path(f"{member.data}.saved").rename(member.data)
        for member in members:
            member.start()
        self.await_stitchers()

    def lose_etcd(self, _: Machine) -> None:
        for member in self.cluster.etcd:
            member.kill()
            shutil.rmtree(member.data)
        for member in self.cluster.etcd:
            member.start("--bootstrap")
        self.await_stitchers()

    def await_stitchers(self) -> None:
        """Until they store new windows, if any host can send one."""
        now = time.time_ns() if not all(machine.cut_off for machine in self.live) else 0
        time.sleep(0 if now else 5)

        def ready() -> bool:
            with contextlib.suppress(RuntimeError):
                status = self.cluster.json("status")
                return bool(status["meta_store_writable"] and status["stored_before_ns"] >= now)
            return False

        wait_until(ready, "the stitchers", PATIENCE)

    def enrol(self, machine: Machine) -> None:
        machine.enrol(self.dice.choice(NAMES))

    def new_key(self, machine: Machine) -> None:
        self.cluster.run("revoke", "--new-key", self.id_of(machine))
        machine.ask()
        self.made[machine.address] += 1
        machine.enrol(self.dice.choice([machine.name, *NAMES]))

    def revoke(self, machine: Machine) -> None:
        """What it is asked afterwards must not be listed. A new machine takes its name."""
        if machine.cut_off:
            machine.toggle_cut()
        due = self.made[machine.address]
        wait_until(lambda: self.listed("--late")[machine.address] >= due, "its requests", PATIENCE)
        self.cluster.run("revoke", self.id_of(machine))
        self.live.remove(machine)
        time.sleep(UNSPOOLED)
        machine.ask()
        self.add(machine.name)

    def reuse(self, machine: Machine) -> None:
        """A second machine has its name."""
        if len(self.live) < len(NAMES):
            self.add(machine.name)

    def judge(self) -> list[str]:
        found = []
        now = time.time_ns() + UNSPOOLED * 10**9
        try:
            wait_until(
                lambda: (self.cluster.json("status")["final_before_ns"] or 0) > now, "", PATIENCE
            )
        except TimeoutError:
            found.append(f"final results wait for {self.cluster.json('status')['waiting_for']}")
        with contextlib.suppress(TimeoutError):  # Nothing waits for a retired host's supplement.
            wait_until(lambda: self.listed("--late") == self.made, "supplements", PATIENCE)
        listed, late = self.listed(), self.listed("--late")
        for machine in self.all:
            counts = [each[machine.address] for each in (self.made, listed, late)]
            if counts[0] != counts[2] or (counts[0] != counts[1] and machine not in self.were_cut):
                found.append(f"{machine.folder.name}: made, listed and with --late {counts}")
        rows = self.cluster.json("status")["hosts"]
        if (count := sum(row["state"] == "open" for row in rows)) != len(self.live):
            found.append(f"{count} streams are open, and {len(self.live)} collectors may send")
        audit = self.cluster.json("audit")
        lost = {key for key, count in audit["lost"].items() if count} - {"unclean_end"}
        if not audit["balanced"] or lost:
            found.append(f"the audit is {audit}")
        return found

    def close(self) -> None:
        for machine in self.all:
            machine.collector.kill()
            machine.server.kill()
            if machine.cut_off:
                machine.toggle_cut()


def try_seed(seed: int, steps: int) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"identity-{seed}-"))
    output(STITCH, "certs", f"--output={folder}/certs")
    flags = f"--tls={folder}/certs", "--", f"--wait-for-hosts={WAIT}s"
    with Cluster(folder / "cluster", 3, flags) as cluster:
        cluster.client_flags = [f"--certs={folder}/certs/stitcher"]
        with contextlib.closing(Trial(folder, cluster, seed)) as trial:
            try:
                found = trial.play(steps)
            except (RuntimeError, TimeoutError) as error:
                found = [f"the last step failed: {error}"]
    print(f"{'FAILED' if found else 'passed'} {seed}: {', '.join(trial.story)}", flush=True)
    if found:
        print(*(f"  {line}" for line in (*found, f"Logs are in {folder}")), sep="\n", flush=True)
    else:
        shutil.rmtree(folder)
    return not found


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.faults.identity", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument("--count", type=int, default=1, help="of seeds")
    parser.add_argument("--steps", type=int, default=10, help="of each seed")
    options = parser.parse_args()
    enter_new_network()
    seeds = range(options.seed, options.seed + options.count)
    return int(not all([try_seed(seed, options.steps) for seed in seeds]))


if __name__ == "__main__":
    sys.exit(main())
