"""The faults that the manual says are survived. Each undoes itself when its block ends."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from lab.rig.api import get
from lab.rig.members import Member
from lab.rig.processes import Daemon
from lab.rig.programs import STITCH
from lab.rig.relay import CLIENT
from lab.witness import hosts, moves, progress
from lab.witness.absences import Absences
from lab.witness.exports import Exporter
from lab.witness.history import DISK_FAULTS, SECOND
from lab.witness.lists import hoarding
from lab.witness.plans import Round
from lab.witness.readers import ask
from lab.witness.stage import Client, Stage

Fault = contextlib.AbstractContextManager[None]
DAY = 86_400
DRAINS = ("drain", "leave", "leaver_dies", "join", "joiner_dies")
NEED_TWO_COPIES = (*DISK_FAULTS, *DRAINS, "etcd_recover", "zone_wipe", "late_repair")


@contextlib.contextmanager
def _no_room(folder: Path) -> Iterator[None]:
    """Takes all that is free on its file system, and whatever is freed later."""

    def fill() -> None:
        while not done.wait(0.05):
            for size in (1 << bits for bits in range(32, 11, -4)):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    done = threading.Event()
    with tempfile.TemporaryFile(dir=folder) as file:
        (thread := threading.Thread(target=fill)).start()
        try:
            yield
        finally:
            done.set()
            thread.join()


class Faults:
    def __init__(
        self,
        stage: Stage,
        seed: str,
        senders: Sequence[Client],
        plan: Round,
        start: int,
        exporter: Exporter | None = None,
    ) -> None:
        """`senders` are the load's, and then the real collectors. The load begins at `start`."""
        self._disks = plan.disks
        self._opening = plan.opening
        self._watched = progress.PASSED if plan.watched else ()
        self._stage = stage
        self._dice = random.Random(seed)
        self._kinds: dict[str, Callable[[list[Member]], Fault]] = {
            "kill": lambda nodes: self._down(nodes[:1]),
            "kill_two": lambda nodes: self._down(nodes[:2]),
            "kill_all": lambda nodes: self._down(nodes + stage.etcd),
            "pause": lambda nodes: self._paused(nodes[:1]),
            "wipe": lambda nodes: self._down(nodes[:1], self._wipe),
            "roll_back": lambda nodes: self._down(nodes[:1], self._roll_back),
            "damage": lambda nodes: self._down(nodes[:1], self._damage),
            "cut_off": lambda nodes: self._cut(nodes[:1], nodes[1:] + stage.etcd),
            "split": lambda nodes: self._cut(nodes[:2], nodes[2:]),
            "one_way": lambda nodes: self._cut(nodes[:1], nodes[1:2], both_ways=False),
            "mute": lambda nodes: self._cut(nodes[:1], nodes[1:], both_ways=False),
            "no_etcd": lambda nodes: self._cut(nodes[:1], stage.etcd),
            "no_acks": lambda nodes: self._severed({(node.name, CLIENT) for node in nodes}),
            "etcd_kill": lambda _: self._down(self._dice.sample(stage.etcd, 1)),
            "etcd_pause": lambda _: self._late(*self._dice.sample(stage.etcd, 2)),
            "late_host": lambda _: self._late(self._dice.choice(senders)),
        }
        if not senders:
            del self._kinds["late_host"]
        self._deck = [*self._kinds, *plan.faults]
        self._kinds |= {
            "power_cut": lambda nodes: self._power_cut(nodes[:1]),
            "power_cut_all": self._power_cut,
            "flaky": self._flaky,
            "drain": lambda nodes: self._drained(nodes[0]),
            "etcd_recover": lambda _: self._recovered(*self._dice.sample(stage.etcd, 3)),
            "wrong_clock": lambda nodes: self._wrong_clock(self._dice.choice(nodes)),
            "uncallable": lambda nodes: self._uncallable(nodes[0]),
            "hoard": lambda nodes: hoarding(stage, nodes[0], start),
            "kill_replay": lambda _: hosts.replay_killed(senders[0]),
            "retire": lambda _: hosts.retired(stage, senders[1]),
            "silence": lambda _: hosts.silent(stage, senders[1]),
            "kill_collector": lambda _: hosts.collector_killed(stage, senders[2]),
            "kill_any": lambda _: hosts.collector_killed(stage, self._dice.choice(senders)),
            "late_tier": lambda _: self._late_tier(senders, start),
            "replace": lambda _: hosts.replaced(stage, senders[2]),
            "double": lambda _: hosts.doubled(stage, senders[1]),
            "deaths": lambda _: hosts.dying(stage),
            "straggle": lambda nodes: self._straggling(nodes[0]),
            "late_repair": lambda nodes: self._late_repair(nodes, self._dice.choice(senders)),
            "zone_kill": lambda nodes: self._down(self._zone(nodes)),
            "zone_wipe": lambda nodes: self._down(self._zone(nodes), self._wipe),
            "zone_pause": lambda nodes: self._paused(self._zone(nodes)),
            "zone_cut_off": self._zone_cut_off,
            "leave": lambda nodes: moves.leaving(stage, nodes[0]),
            "join": lambda nodes: moves.joining(stage, nodes[0]),
            "leaver_dies": lambda nodes: self._dies_in("leave", nodes),
            "joiner_dies": lambda nodes: self._dies_in("join", nodes),
            "etcd_wipe": lambda _: self._etcd_wiped(),
            "etcd_roll_back": lambda _: self._etcd_rolled_back(),
            "fill": lambda nodes: self._filled(nodes[:1]),
            "fill_all": self._filled,
        }
        if exporter:
            killed = exporter.killed
            absences = Absences(stage, self._dice, senders, exporter, start)
            self._kinds |= {
                "absence": lambda _: absences.absent(),
                "return": lambda _: absences.returned(),
                "retire_absent": lambda _: absences.retired(),
                "kill_exporter": lambda _: killed(),
            }

    def run(self, until: int) -> None:
        """Deals from a shuffled deck, so that a long run meets every kind."""
        deck = [kinds.split("+") for kinds in reversed(self._opening)]
        while time.time_ns() < until:
            deck = deck or self._shuffle()
            self._inflict(deck.pop())
            self._stage.wait(self._dice.uniform(0.5, 3))

    def _shuffle(self) -> list[list[str]]:
        deck = [kinds.split("+") for kinds in self._deck]
        for disk in DISK_FAULTS:
            link = self._dice.choice(["cut_off", "one_way", "mute", "no_acks"])
            node = self._dice.choice(["kill", "pause"])
            kinds = disk, node, link, "etcd_kill", "late_host"
            deck.append([kind for kind in kinds if kind in self._kinds])
        self._dice.shuffle(deck)
        return deck

    def _inflict(self, kinds: list[str]) -> None:
        if kinds[0] in DISK_FAULTS:
            self._disks -= 1
            kinds = kinds if self._disks >= 0 else kinds[1:] or ["kill"]
        nodes = self._dice.sample(self._stage.nodes, len(self._stage.nodes))
        seconds = self._dice.choice([0.3, 1.5, 3, 5, 8])
        if not self._saved(nodes[0]).exists() or self._dice.random() < 0.3:
            self._save_disks()
        watched = len(kinds) == 1 and kinds[0] in self._watched
        needs_whole = watched or kinds[0] in NEED_TWO_COPIES or kinds == ["absence", "wipe"]
        if needs_whole and not self._await(self._whole):
            self._stage.history.add("skipped", faults=kinds)
            return
        ends_etcd = {"etcd_kill", "etcd_recover", "etcd_roll_back", "kill_all"} & set(kinds)
        if ends_etcd and not self._await(self._etcd_whole):
            self._stage.history.add("skipped", faults=kinds)
            return
        self._stage.history.add("fault", faults=kinds, nodes=[node.name for node in nodes])
        with contextlib.ExitStack() as stack:
            for index, kind in enumerate(kinds):
                turn = index % len(nodes)
                stack.enter_context(self._kinds[kind](nodes[turn:] + nodes[:turn]))
            self._stage.wait(seconds)
            if watched:
                progress.watch(self._stage, kinds[0], nodes[-1].name)
        self._stage.history.add("mended", held=sorted(self._stage.links.held))
        self._stage.links.held.clear()

    def _await(self, condition: Callable[[], bool]) -> bool:
        """Whether it holds twice running, since a status may be a second old."""
        held = False
        for _ in range(10):
            before, held = held, condition()
            if before and held:
                return True
            self._stage.wait(1.2)
        return False

    def _whole(self) -> bool:
        answers = [ask(self._stage, node, "status") for node in self._stage.http]
        if not all(answer and not answer["repairing"] for answer in answers):
            return False
        zones = [zone for answer in answers for zone in answer["zones"]]
        return not self._stage.zones or all(zone["may_be_lost"] for zone in zones)

    def _etcd_whole(self) -> bool:
        tls = self._stage.tls("etcd")
        return all(get(one.listen, "/health", 2, tls).status == 200 for one in self._stage.etcd)

    @contextlib.contextmanager
    def _down(
        self, members: list[Member], harm: Callable[[Member], None] = lambda _: None
    ) -> Iterator[None]:
        for member in members:
            member.signal(signal.SIGSTOP)  # So that all end at one instant.
        for member in members:
            self._stage.kill(member)
            harm(member)
        yield
        for member in members:
            if not member.alive():  # Two faults at once may have hit it.
                self._stage.start(member)

    @contextlib.contextmanager
    def _dies_in(self, kind: str, nodes: list[Member]) -> Iterator[None]:
        with self._kinds[kind](nodes), self._down(nodes[:1]):
            yield

    def _zone(self, nodes: list[Member]) -> list[Member]:
        """The members of a zone without the last node, which is the one that is watched."""
        zones = self._stage.zones
        name = next(zones[node] for node in nodes if zones[node] != zones[nodes[-1]])
        return [node for node in nodes if zones[node] == name]

    def _zone_cut_off(self, nodes: list[Member]) -> Fault:
        zone = self._zone(nodes)
        return self._cut(zone, [node for node in nodes if node not in zone] + self._stage.etcd)

    @contextlib.contextmanager
    def _straggling(self, node: Member) -> Iterator[None]:
        """It runs for a tenth of the time, and never stops for long enough to count as dead."""

        def stutter() -> None:
            while not done.wait(0.04):
                with self._paused([node]):
                    done.wait(0.36)

        done = threading.Event()
        (thread := threading.Thread(target=stutter)).start()
        try:
            self._stage.wait(3)
            yield
        finally:
            done.set()
            thread.join()

    @contextlib.contextmanager
    def _late_repair(self, nodes: list[Member], sender: Client) -> Iterator[None]:
        """While nothing can become final, a disk is lost, and another once `status` allows it."""
        with self._late(sender):
            for node in nodes[:2]:
                if self._await(self._whole):
                    self._stage.history.add("wiped", who=node.name)
                    with self._down([node], self._wipe):
                        self._stage.wait(1)
            yield

    def _power_cut(self, nodes: list[Member]) -> Fault:
        for node in nodes:
            node.signal(signal.SIGSTOP)
        for node in nodes:
            self._stage.disks[node.name].cut_power()
        return self._down(nodes, lambda node: self._stage.disks[node.name].restore_power())

    @contextlib.contextmanager
    def _drained(self, node: Member) -> Iterator[None]:
        stage = self._stage
        self._stage.wanted.discard(node)
        command = [
            STITCH,
            "drain",
            f"--cluster={stage.address}",
            *stage.role("stitcher"),
            "--wait=90",
        ]
        address = stage.address.split(",")[stage.nodes.index(node)]
        try:
            subprocess.run([*command, address], check=True, capture_output=True)
            node.child.wait(30)
        except subprocess.SubprocessError as error:
            self._stage.kill(node)
            raise TimeoutError(f"{node.name} to drain") from error
        yield
        self._wipe(node)
        self._stage.start(node)

    @contextlib.contextmanager
    def _recovered(self, survivor: Member, *lost: Member) -> Iterator[None]:
        """By the manual's steps. A survivor that lacked a write would rightly stop the cluster."""
        with self._paused(self._stage.nodes):
            time.sleep(1)
            for member in lost:
                self._stage.kill(member)
                self._wipe(member)
        self._stage.wanted.discard(survivor)
        survivor.signal(signal.SIGTERM)
        survivor.child.wait()
        yield
        survivor.start("--recover")
        if survivor.child.wait() != 0:
            raise TimeoutError("etcd to be recovered")
        for member in survivor, *lost:
            self._stage.start(member)

    @contextlib.contextmanager
    def _etcd_wiped(self) -> Iterator[None]:
        for member in self._stage.etcd:
            self._stage.kill(member)
            self._wipe(member)
        yield
        for member in self._stage.etcd:
            self._stage.start(member, "--bootstrap")

    @contextlib.contextmanager
    def _etcd_rolled_back(self) -> Iterator[None]:
        """All members go back by a few seconds, as from snapshots of their disks."""
        with self._paused(self._stage.etcd):
            for member in self._stage.etcd:
                shutil.rmtree(self._saved(member), ignore_errors=True)
                shutil.copytree(member.data, self._saved(member))
        self._stage.wait(self._dice.choice([0.3, 1, 5]))
        with self._down(self._stage.etcd, self._roll_back):
            yield

    @contextlib.contextmanager
    def _filled(self, nodes: list[Member]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(_no_room(self._stage.disks[node.name].folder))
            self._stage.wait(5)
            yield

    @contextlib.contextmanager
    def _flaky(self, nodes: list[Member]) -> Iterator[None]:
        names = [CLIENT, *(node.name for node in nodes)]
        self._stage.links.flaky = {(a, b) for a in names for b in names}
        yield
        self._stage.links.flaky = set()

    @contextlib.contextmanager
    def _paused(self, members: Sequence[Daemon]) -> Iterator[None]:
        for member in members:
            member.signal(signal.SIGSTOP)
        yield
        for member in members:
            member.signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _late(self, *needed: Daemon) -> Iterator[None]:
        """Freezes what the seal must wait for: a sender, or most of etcd."""
        with self._paused(needed):
            self._stage.wait(0.1)
            since = time.time_ns()
            yield
            if all(process.alive() for process in needed):
                self._stage.history.add("frozen", who=needed[0].name, since=since)

    @contextlib.contextmanager
    def _late_tier(self, senders: Sequence[Client], start: int) -> Iterator[None]:
        """One that calls another, once the cluster has seen that it does."""
        tier = self._dice.choice(["gateway", "order"])
        progress.await_seal(self._stage, start + 2 * SECOND)
        with self._late(*(sender for sender in senders if tier in sender.name)):
            self._stage.wait(2)
            yield
            self._stage.wait(4)  # For previews by those that were down.

    @contextlib.contextmanager
    def _wrong_clock(self, node: Member) -> Iterator[None]:
        """The largest error is past every default age of retention."""
        error = self._dice.choice([-1, 1]) * self._dice.choice([15, 600, 40 * DAY])
        self._stage.set_clock(node, error)
        self._stage.wait(2)
        yield
        self._stage.wait(3)  # Those that were down start with it.
        self._stage.set_clock(node, 0)
        self._stage.wait(2)

    @contextlib.contextmanager
    def _uncallable(self, node: Member) -> Iterator[None]:
        self._stage.links.uncallable.add(node.name)
        yield
        self._stage.links.uncallable.clear()

    def _cut(self, these: list[Member], those: list[Member], both_ways: bool = True) -> Fault:
        links = {(a.name, b.name) for a in these for b in those}
        return self._severed(links | {(b, a) for a, b in links if both_ways})

    @contextlib.contextmanager
    def _severed(self, links: set[tuple[str, str]]) -> Iterator[None]:
        self._stage.links.cut |= links
        yield
        self._stage.links.cut -= links

    def _saved(self, node: Member) -> Path:
        return self._stage.folder / f"{node.name}.saved"

    def _save_disks(self) -> None:
        for node in self._stage.nodes:
            shutil.rmtree(self._saved(node), ignore_errors=True)
            with self._paused([node]), contextlib.suppress(shutil.Error):
                shutil.copytree(node.data, self._saved(node))

    def _wipe(self, node: Member) -> None:
        shutil.rmtree(node.data)

    def _roll_back(self, node: Member) -> None:
        self._wipe(node)
        shutil.copytree(self._saved(node), node.data)

    def _damage(self, node: Member) -> None:
        files = sorted(p for p in node.data.rglob("*") if p.is_file() and p.stat().st_size > 1024)
        for path in self._dice.sample(files, min(3, len(files))):
            content = bytearray(path.read_bytes())
            content[self._dice.randrange(len(content))] ^= 0x10
            path.write_bytes(content)
