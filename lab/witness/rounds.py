"""One cluster's life: load, readers and faults, and then its last answers."""

import contextlib
import json
import os
import random
import re
import select
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from lab.rig.namespaces import keep_mounts_private
from lab.rig.network import host_and_port
from lab.rig.programs import BIN, STITCH
from lab.witness import host_verdicts, plague, upgrade
from lab.witness.exports import Exporter
from lab.witness.faults import Faults
from lab.witness.history import OTHER_ORIGINS, SECOND, WINDOW, Entry, History, of_kind
from lab.witness.lists import keep_listing, page_through
from lab.witness.plans import ROUNDS, Round
from lab.witness.readers import (
    ask,
    keep_asking_of_jobs,
    keep_deriving,
    keep_reading,
    scrape,
    shorten,
    span,
)
from lab.witness.shop import KEPT_AFTER, Shop
from lab.witness.stage import TRAFFIC, Client, Stage

CROWD_START = 1_767_225_600 * SECOND  # The date of all its recordings.
AUDITS_AT_ONCE = 6
LISTS: dict[str, Entry] = {origin: {"origin": origin} for origin in OTHER_ORIGINS}
LISTS |= {"every": {"origin": "all"}, "with_late": {"origin": "all", "late": "true"}}


def run(name: str, seed: int, seconds: int, folder: Path, released: Path | None) -> None:
    """Writes `folder`/history.jsonl. It needs a process of its own.

    `released` has the programs of the release that an upgrade starts from.
    """
    folder.mkdir(parents=True)
    plan = ROUNDS[name]
    history = History(folder / "history.jsonl")
    facts = {"expires": plan.expires, "crowd": bool(plan.crowd), "memory": plan.memory}
    facts |= {"wait": plan.wait * SECOND, "exports": plan.exports, "previews": plan.apart}
    history.add("round", name=name, seed=seed, thins=plan.speed > 1, **facts)
    programs = released if released and plan.upgrade else BIN
    if plan.file_systems:
        keep_mounts_private()
    flags = [*plan.flags, *([f"--wait-for-hosts={plan.wait}s"] if plan.wait != Round.wait else [])]
    stage = Stage(folder, history, plan.nodes, flags, plan.tls, plan.file_systems)
    if plan.slow_node:
        stage.nodes[0].command[:0] = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    if plan.fake_clocks:
        stage.fake_clocks()
    if plan.zones:
        stage.deal_zones(plan.zones)
    upgrade.install(stage, str(programs / "stitch"))
    try:
        stage.bootstrap()
        stage.wait_for("a first start", lambda: _all_joined(stage))
        if plan.die_every:
            plague.play(stage, plan, seed, seconds)
        elif plan.jobs:
            shop = Shop(stage, seed)
            _Run(stage, plan, seed, seconds + KEPT_AFTER, programs).play_jobs(shop)
        else:
            _Run(stage, plan, seed, seconds, programs).play()
    except TimeoutError as error:
        history.add("stuck", what=str(error))
    finally:
        stage.close()


def _all_joined(stage: Stage) -> bool:
    status = ask(stage, "node-0", "status")
    return bool(status) and sum(node["live"] for node in status["nodes"]) == len(stage.nodes)


def _lines(*command: str) -> list[Entry]:
    output = subprocess.check_output([*command, "--json"])
    return [json.loads(line) for line in output.splitlines()]


def _deep_audit(*flags: str) -> Entry:
    done = subprocess.run([STITCH, "deep-audit", "--json", *flags], capture_output=True, text=True)
    *runs, summary = [json.loads(line) for line in (done.stdout or "{}").splitlines()]
    return {
        "error": done.stderr if done.returncode else None,
        "summary": summary,
        "runs": [(run["first"], run["count"], run["request"]) for run in runs],
    }


def _cut(begin: int, end: int, step: int) -> list[tuple[int, int]]:
    return [(at, min(at + step, end)) for at in range(begin, end, step)]


def _ended(connection: socket.socket) -> bool:
    return bool(select.select([connection], [], [], 0)[0]) and not connection.recv(1024)


class _Run:
    def __init__(self, stage: Stage, plan: Round, seed: int, seconds: int, programs: Path) -> None:
        """`programs` make and send the load."""
        self.stage, self.plan, self.seed = stage, plan, seed
        self.stitch, self.lab = str(programs / "stitch"), str(programs / "stitch-lab")
        self.cluster = f"--cluster={stage.address}"
        self.recordings = stage.folder / "recordings"
        soon = (int(time.time()) + 3) * SECOND
        self.start = CROWD_START if plan.crowd or plan.speed > 1 else soon
        self.behind = soon - self.start
        self.listed_host = "crowd-0" if plan.crowd else "gateway-1"
        self.seconds = seconds
        self.faults_end = soon + seconds * SECOND
        seconds *= plan.speed
        self.end = self.start + seconds * SECOND
        self.before_upgrade = (self.start, self.start + seconds // 4 * SECOND)
        self.fleet = [self.lab, "fleet", f"--seed={seed}", f"--seconds={seconds}", "--threads=1"]
        self.fleet += [f"--hosts={plan.hosts}", f"--rate={plan.rate}"]
        self.fleet += [f"--start={self.start // SECOND}", *plan.fleet_flags]

    def play(self) -> None:
        senders = [self.send_live()] if self.plan.hold_back else self.send_recordings()
        collectors = [self.collect(size) for size in self.plan.spools]
        hosts = self.plan.hosts + len(collectors)
        self.stage.wait_for("every host to be on the roster", lambda: self.roster() == hosts)
        if self.plan.upgrade:
            upgrade.perform(self.stage, self.before_upgrade)
        exporter = Exporter(self.stage, self.start) if self.plan.exports else None
        with self.reading():
            seed = f"{self.seed} {self.plan}"
            faults = Faults(self.stage, seed, senders + collectors, self.plan, self.start, exporter)
            faults.run(self.faults_end)
            self.finish_senders(senders)
            for collector in collectors:
                self.finish_collector(collector)
            self.stage.wait_for("every event to be settled", self.settled)
        with ThreadPoolExecutor() as pool:
            offline = pool.submit(self.ask_recordings)
            self.ask_last()
        offline.result()
        if exporter:
            self.await_exports(exporter)
        if self.plan.asks_of_hosts:
            host_verdicts.ask_recordings(self.stage, self.recordings)
        if self.plan.upgrade:
            upgrade.ask_again(self.stage, self.before_upgrade)
        if not self.plan.expires:
            ended = {end["host"] for end in of_kind(self.stage.history.entries(), "ended")}
            self.deep_audit(sorted(ended | {collector.name for collector in collectors}))
        if self.stage.killed_streams:
            self.count_killed()
        if self.plan.silent_callers:
            self.call_silently()

    def play_jobs(self, shop: Shop) -> None:
        stage, whole = self.stage, (self.start - SECOND, self.end + 60 * SECOND)
        exporter = Exporter(stage, self.start)
        seed = f"{self.seed} {self.plan}"
        with self.reading():
            with shop.open(self.start, self.seconds):
                Faults(stage, seed, shop.collectors, self.plan, self.start, exporter).run(self.end)
            for collector in shop.collectors:
                collector.child.terminate()
                self.await_collector(collector)
            stage.wait_for("every event to be settled", self.settled)
        self.ask_last()
        for node in stage.http:
            for late in "false", "true":
                ask(stage, node, "linked", last=True, origin="all", links="true", late=late)
            ask(stage, node, "queues", whole, last=True)
            ask(stage, node, "told", last=True)
        self.await_exports(exporter)
        stage.history.add("clean", requests=[], windows=[])  # Nothing was recorded.

    def await_exports(self, exporter: Exporter) -> None:
        every = {row["id"] for row in ask(self.stage, "node-0", "every", origin="all") or ()}
        with contextlib.suppress(TimeoutError):  # The checks say what is missing.
            self.stage.wait_for("the last exports", lambda: every <= exporter.ids)

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        stage, seed, start, done = self.stage, self.seed, self.start, threading.Event()
        with ThreadPoolExecutor(len(stage.http) + 3) as pool:
            readers = [
                pool.submit(keep_reading, stage, node, seed, start, self.behind, done)
                for node in stage.http
            ]
            readers.append(pool.submit(keep_deriving, stage, seed, (start, self.end), done))
            if not self.plan.expires:
                readers.append(pool.submit(keep_listing, stage, seed, start, done))
            if self.plan.jobs:
                readers.append(pool.submit(keep_asking_of_jobs, stage, seed, start, done))
            if self.plan.asks_of_hosts:
                period = start, self.end
                readers.append(pool.submit(host_verdicts.keep_asking, stage, seed, period, done))
            try:
                yield
            finally:
                done.set()
        for reader in readers:
            reader.result()

    def roster(self) -> int:
        status = ask(self.stage, "node-0", "status")
        return len(status["hosts"]) if status else 0

    def settled(self) -> bool:
        audits = [ask(self.stage, node, "audit") for node in self.stage.http]
        return all(audit and audit["caught_up"] and audit["open"] == 0 for audit in audits)

    def record(self) -> None:
        flags = [f"--output={self.recordings}", "--truth-every=1000000"]
        self.stage.history.add("made", **json.loads(subprocess.check_output(self.fleet + flags)))

    def record_crowd(self) -> None:
        command = [self.lab, "crowd", f"--hosts={self.plan.hosts}", *self.plan.crowd]
        command += [f"--length={self.seconds}s", f"--output={self.recordings}"]
        subprocess.run(command, check=True)
        (audit,) = _lines(STITCH, "audit", f"--input={self.recordings}")
        self.stage.history.add("made", events=audit["acknowledged"], start_ns=self.start)

    def send_recordings(self) -> list[Client]:
        if self.plan.crowd:
            self.record_crowd()
        else:
            self.record()
        paced = self.end if self.plan.speed == 1 else self.start
        self.stage.history.add("pace", delay=time.time_ns() - self.start, until=paced)
        command = [self.stitch, "replay", self.cluster, "--json", *self.stage.role("collector")]
        command.append(f"--speed={self.plan.speed}")
        paths = sorted(self.recordings.glob("*.stitch")) if self.plan.apart else [self.recordings]
        return [self.stage.client(f"sender-{path.stem}", [*command, str(path)]) for path in paths]

    def send_live(self) -> Client:
        delay = self.plan.hold_back * SECOND
        self.stage.history.add("pace", delay=delay, until=self.end - delay)
        flags = [self.cluster, f"--hold-back={self.plan.hold_back}"]
        sender = self.stage.client("sender", self.fleet + flags)
        self.record()
        return sender

    def collect(self, size: str) -> Client:
        flags = f"--spool-size={size}", *TRAFFIC
        return self.stage.collector(f"real-{size}", *flags, program=self.stitch)

    def finish_senders(self, senders: list[Client]) -> None:
        for sender in senders:
            self.stage.wait_for(f"{sender.name} to end", lambda: not sender.alive())
        reports = [json.loads(sender.output.read_text() or "{}") for sender in senders]
        self.stage.history.add(
            "sender",
            code=max((sender.child.returncode for sender in senders), key=abs),
            report={"acknowledged": sum(report.get("acknowledged", 0) for report in reports)},
        )

    def finish_collector(self, collector: Client) -> None:
        assert collector.child.stdin
        collector.child.stdin.close()
        self.await_collector(collector)
        self.stage.history.add(
            "traced", host=collector.name, made=int(collector.output.read_text())
        )

    def await_collector(self, collector: Client) -> None:
        self.stage.wait_for("a collector to end", lambda: not collector.alive())
        events, lost = re.findall(r"(\d+) events, (\d+) lost", collector.log.read_text())[-1]
        self.stage.history.add("collector", host=collector.name, events=int(events), lost=int(lost))

    def ask_last(self) -> None:
        for node in self.stage.http:
            # Long lists are slow to record, and without supplements these two add nothing new.
            audit = ask(self.stage, node, "audit")
            lists = (
                LISTS if node == "node-0" or not audit or audit["supplements"] else OTHER_ORIGINS
            )
            for question in "audit", "status", "windows", "requests", "why", *lists:
                only = LISTS.get(question, {})
                self.stage.wait_for(
                    f"{node} to answer {question}",
                    lambda: ask(self.stage, node, question, last=True, **only) is not None,
                )
            whole = (self.start, self.end)
            scrape(self.stage, node, last=True)
            ask(self.stage, node, "incidents", whole, last=True)
            ask(self.stage, node, "blame", whole, last=True)
            ask(self.stage, node, "heatmap", whole, last=True, columns=4)
            for row in (ask(self.stage, node, "slowest", whole, last=True, slowest=30) or [])[:3]:
                ask(self.stage, node, "show", last=True, id=row["id"])
        if not self.plan.expires:
            (hurry := threading.Event()).set()
            page_through(self.stage, random.Random(self.seed), whole, 0, hurry)

    def ask_recordings(self) -> None:
        source = f"--input={self.recordings}"
        questions = "audit", "windows", "requests", "why"
        answers = {question: _lines(STITCH, question, source) for question in questions}
        period = f"--range={span(self.start, self.end)}"
        answers["incidents"] = _lines(STITCH, "incidents", source, period)
        answers["every"] = _lines(STITCH, "requests", source, "--origin=all")
        if self.plan.upgrade:
            old = _lines(self.stitch, "requests", source)
            whole = (self.start - SECOND, self.end + SECOND)
            answers["requests"] = upgrade.expected(self.stage, whole, old, answers["requests"])
        clean = {question: shorten(question, lines) for question, lines in answers.items()}
        (alone,) = _lines(STITCH, "audit", f"--input={self.recordings / self.listed_host}.stitch")
        self.stage.history.add("clean", listed=alone["acknowledged"], **clean)

    def audit_ranges(self) -> list[tuple[int, int]]:
        """They cover all windows."""
        windows = ask(self.stage, "node-0", "windows")
        return _cut(windows[0]["start_ns"], windows[-1]["start_ns"] + WINDOW, 30 * SECOND)

    def count_killed(self) -> None:
        """A killed collector reports nothing, so its events are counted in the raw batches."""
        events: Counter[str] = Counter()
        hosts = set(self.stage.killed_streams.values())
        for (begin, end), host in product(self.audit_ranges(), hosts):
            period = f"--range={span(begin, end)}"
            command = [STITCH, "deep-audit", self.cluster, period, f"--host={host}", "--list"]
            done = subprocess.run([*command, "--json"], capture_output=True, text=True)
            if done.returncode and "no raw events of that host" not in done.stderr:
                self.stage.history.add("stuck", what=f"a deep audit of {host}: {done.stderr}")
            for run in map(json.loads, done.stdout.splitlines()[:-1]):
                events[run["stream"]] = max(events[run["stream"]], run["first"] + run["count"])
        for stream in self.stage.killed_streams:
            self.stage.history.add("killed_stream", stream=stream, events=events[stream])

    def open_events(self, period: str, host: str) -> int:
        got = _deep_audit(self.cluster, *self.stage.role("stitcher"), period, f"--host={host}")
        return int(got["summary"].get("open", 0))

    def deep_audit(self, real_hosts: list[str]) -> None:
        """Of every host in sum, and of one host event by event."""

        def audit(begin: int, end: int, host: str | None) -> list[Entry]:
            period = f"--range={span(begin, end)}"
            flags = [period, f"--host={host}"] if host else [period]
            listing = ["--list"] if host else []
            got = _deep_audit(self.cluster, *self.stage.role("stitcher"), *flags, *listing)
            if upgrade.refuses_other_rules(got) and not host and end - begin > upgrade.AUDIT_PIECE:
                pieces = _cut(begin, end, upgrade.AUDIT_PIECE)
                return [entry for piece in pieces for entry in audit(*piece, None)]
            suspects = real_hosts if not host and got["summary"].get("open") else []
            got |= {
                "begin": begin,
                "end": end,
                "sent": begin + self.behind,
                "host": host,
                "clean": _deep_audit(f"--input={self.recordings}", *flags)["summary"],
                "open_by_host": {name: self.open_events(period, name) for name in suspects},
            }
            return [got]

        ranges = self.audit_ranges()
        with ThreadPoolExecutor(AUDITS_AT_ONCE) as pool:
            hosts = (None, self.listed_host)
            for done in [pool.submit(audit, *one, host) for one in ranges for host in hosts]:
                for entry in done.result():
                    self.stage.history.add("deep_audit", **entry)

    def call_silently(self) -> None:
        """Connections that never send a byte must be ended, on both of a stitcher's ports."""
        addresses = [each for node in self.stage.nodes for each in (node.listen, node.http)]
        callers = [socket.create_connection(host_and_port(each)) for each in addresses]
        self.stage.wait_for("silent connections to be ended", lambda: all(map(_ended, callers)))
