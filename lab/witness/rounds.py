"""One cluster's life: load, readers and faults, and then its last answers."""

import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from lab.cluster import STITCH, STITCH_LAB
from lab.witness.disks import keep_mounts_private
from lab.witness.faults import Faults
from lab.witness.history import SECOND, Entry, History
from lab.witness.readers import ask, reading, shorten, span
from lab.witness.rig import Process, Rig

PATIENCE = 90  # Seconds that a mended cluster gets for each step.
LISTED_HOST = "gateway-1"


@dataclass(frozen=True)
class Round:
    nodes: int
    flags: tuple[str, ...]
    hosts: int
    rate: int
    hold_back: int = 0  # With 0, `stitch replay` sends; else `stitch-lab fleet`.
    spools: tuple[str, ...] = ()  # A real collector for each size.
    disks: int = 1000  # How many may be harmed.
    expires: bool = False  # Whether the disks are too small to keep everything.
    # A round's repr seeds its faults. These stay out of it, so that old seeds keep their meaning.
    faults: tuple[str, ...] = field(default=(), repr=False)  # Beside the usual ones.
    tls: bool = field(default=False, repr=False)
    slow_node: bool = field(default=False, repr=False)  # The first stitcher gets one core.
    file_systems: tuple[str, ...] = field(default=(), repr=False)  # One for each stitcher.


ROOMY = ("--memory=256M", "--keep-events=1h")
ROUNDS = {
    "replay": Round(3, ROOMY, hosts=8, rate=15_000),
    "live": Round(4, ROOMY, hosts=6, rate=15_000, hold_back=3, spools=("64M", "16K")),
    "one_disk": Round(5, ROOMY, hosts=6, rate=8_000, disks=1),
    "overload": Round(
        3, ("--memory=64M", "--disk=12M"), hosts=8, rate=40_000, hold_back=15, expires=True
    ),
    # The rates of these two make writes large enough to pass by the page cache.
    "power": Round(
        3,
        ROOMY,
        hosts=4,
        rate=150_000,
        disks=0,
        faults=("power_cut", "power_cut_all") * 8,
        file_systems=("ext4", "xfs", "ext4"),
    ),
    "tls": Round(
        4,
        ROOMY,
        hosts=6,
        rate=100_000,
        faults=("flaky", "flaky", "drain", "etcd_recover") * 2,
        tls=True,
        slow_node=True,
    ),
}


def run(name: str, seed: int, seconds: int, folder: Path) -> None:
    """Writes `folder`/history.jsonl. It needs a process of its own."""
    folder.mkdir(parents=True)
    plan = ROUNDS[name]
    history = History(folder / "history.jsonl")
    history.add("round", name=name, seed=seed, expires=plan.expires, nodes=plan.nodes)
    if plan.file_systems:
        keep_mounts_private()
    rig = Rig(folder, history, plan.nodes, list(plan.flags), plan.tls, plan.file_systems)
    if plan.slow_node:
        rig.nodes[0].command[:0] = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    try:
        rig.start()
        _Run(rig, plan, seed, seconds).play()
    except TimeoutError as error:
        history.add("stuck", what=str(error))
    finally:
        rig.close()


def _lines(*command: str) -> list[Entry]:
    output = subprocess.check_output([*command, "--json"])
    return [json.loads(line) for line in output.splitlines()]


class _Run:
    def __init__(self, rig: Rig, plan: Round, seed: int, seconds: int) -> None:
        self.rig, self.plan, self.seed = rig, plan, seed
        self.cluster = f"--cluster={rig.address}"
        self.recordings = rig.folder / "recordings"
        self.wait_for("a first start", self.all_joined)
        self.start = (int(time.time()) + 3) * SECOND
        self.end = self.start + seconds * SECOND
        self.fleet = [STITCH_LAB, "fleet", f"--seed={seed}", f"--seconds={seconds}", "--threads=1"]
        self.fleet += [f"--hosts={plan.hosts}", f"--rate={plan.rate}"]
        self.fleet += [f"--start={self.start // SECOND}"]

    def play(self) -> None:
        sender = self.send_live() if self.plan.hold_back else self.send_recordings()
        collectors = [self.collect(size) for size in self.plan.spools]
        hosts = self.plan.hosts + len(collectors)
        self.wait_for("every host to be on the roster", lambda: self.roster() == hosts)
        with reading(self.rig, self.seed, self.start):
            seed = f"{self.seed} {self.plan}"
            senders = [sender, *collectors]
            Faults(self.rig, seed, senders, self.plan.disks, self.plan.faults).run(self.end)
            self.finish_sender(sender)
            for collector in collectors:
                self.finish_collector(collector)
            self.wait_for("every event to be settled", self.settled)
        self.ask_last()
        self.ask_recordings()
        if not self.plan.expires:
            self.deep_audit()

    def wait_for(self, what: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(what)
            self.rig.wait(0.3)

    def all_joined(self) -> bool:
        status = ask(self.rig, "node-0", "status")
        return bool(status) and sum(node["live"] for node in status["nodes"]) == self.plan.nodes

    def roster(self) -> int:
        status = ask(self.rig, "node-0", "status")
        return len(status["hosts"]) if status else 0

    def settled(self) -> bool:
        audits = [ask(self.rig, node, "audit") for node in self.rig.http]
        return all(audit and audit["caught_up"] and audit["open"] == 0 for audit in audits)

    def record(self) -> None:
        flags = [f"--output={self.recordings}", "--truth-every=1000000"]
        self.rig.history.add("made", **json.loads(subprocess.check_output(self.fleet + flags)))

    def send_recordings(self) -> Process:
        self.record()
        self.rig.history.add("pace", delay=time.time_ns() - self.start, until=self.end)
        command = [STITCH, "replay", self.cluster, "--json", str(self.recordings)]
        return self.rig.client("sender", command + self.rig.role("collector"))

    def send_live(self) -> Process:
        delay = self.plan.hold_back * SECOND
        self.rig.history.add("pace", delay=delay, until=self.end - delay)
        flags = [self.cluster, f"--hold-back={self.plan.hold_back}"]
        sender = self.rig.client("sender", self.fleet + flags)
        self.record()
        return sender

    def collect(self, size: str) -> Process:
        host = f"real-{size}"
        command = [STITCH, "collect", self.cluster, f"--host={host}", "--ring-size=256K"]
        command += [f"--spool={self.rig.folder / host}", f"--spool-size={size}", "--"]
        command += [sys.executable, str(Path(__file__).with_name("traffic.py"))]
        return self.rig.client(host, command)

    def finish_sender(self, sender: Process) -> None:
        self.wait_for("the sender to end", lambda: sender.child.poll() is not None)
        report = json.loads(sender.output.read_text() or "{}")
        self.rig.history.add("sender", code=sender.child.returncode, report=report)

    def finish_collector(self, collector: Process) -> None:
        assert collector.child.stdin
        collector.child.stdin.close()
        self.wait_for("a collector to end", lambda: collector.child.poll() is not None)
        events, lost = re.findall(r"(\d+) events, (\d+) lost", collector.log.read_text())[-1]
        self.rig.history.add("collector", host=collector.name, events=int(events), lost=int(lost))

    def ask_last(self) -> None:
        for node in self.rig.http:
            for question in "audit", "status", "windows", "requests":
                self.wait_for(
                    f"{node} to answer {question}",
                    lambda: ask(self.rig, node, question, last=True) is not None,
                )
            whole = (self.start, self.end)
            ask(self.rig, node, "heatmap", whole, last=True, columns=4)
            for row in (ask(self.rig, node, "slowest", whole, last=True, slowest=30) or [])[:3]:
                ask(self.rig, node, "show", last=True, id=row["id"])

    def ask_recordings(self) -> None:
        clean = {
            question: shorten(question, _lines(STITCH, question, f"--input={self.recordings}"))
            for question in ("audit", "windows", "requests")
        }
        (alone,) = _lines(STITCH, "audit", f"--input={self.recordings / LISTED_HOST}.stitch")
        self.rig.history.add("clean", listed=alone["acknowledged"], **clean)

    def deep_audit(self) -> None:
        """Of every host in sum, and of one host event by event."""
        windows = ask(self.rig, "node-0", "windows")
        step = 30 * SECOND
        for begin in range(windows[0]["start_ns"], windows[-1]["start_ns"] + 1, step):
            command = [STITCH, "deep-audit", self.cluster, f"--range={span(begin, begin + step)}"]
            command += self.rig.role("stitcher")
            for flags in (), (f"--host={LISTED_HOST}", "--list"):
                done = subprocess.run([*command, "--json", *flags], capture_output=True, text=True)
                *runs, summary = [json.loads(line) for line in (done.stdout or "{}").splitlines()]
                self.rig.history.add(
                    "deep_audit",
                    begin=begin,
                    host=LISTED_HOST if flags else None,
                    error=done.stderr if done.returncode else None,
                    summary=summary,
                    runs=[(run["first"], run["count"], run["request"]) for run in runs],
                )
