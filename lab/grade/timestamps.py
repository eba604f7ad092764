"""Plain timestamp matching, as a yardstick: python3 -m lab.grade.timestamps FOLDER..

Its rules are the obvious ones. A call belongs to the request that its thread, or else its host,
read last. A hop's caller is the last write, by the wall clock, to its address from its client.
A lock wait is the fault of the last thread to wake that address; whose request waited is taken
from the truth, so that this rule is measured alone.
"""

import json
import subprocess
import sys
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Optional

from lab.grade.graphs import score_graphs
from lab.grade.holders import score_holders
from lab.grade.report import percent
from lab.grade.truth import Json, Truth
from lab.rig.programs import STITCH


@dataclass
class Findings:
    hops: list[Json] = field(default_factory=list)
    # By client and server: wall times, each with the hop that it was for.
    writes: dict[tuple[str, str], list[tuple[int, Optional[Json]]]] = field(default_factory=dict)
    waits: list[Json] = field(default_factory=list)


class HostReader:
    """Adds one recording to `findings`."""

    def __init__(self, findings: Findings) -> None:
        self.findings = findings
        self.batch: Json = {}
        self.known: dict[int, Json] = {}  # Threads and objects.
        self.entered: dict[int, int] = {}
        self.serving: dict[int, Json] = {}  # By socket.
        self.last_read: dict[Optional[int], Json] = {}  # By thread, and under None for the host.
        self.last_waker: dict[int, int] = {}

    def add(self, line: Json) -> None:
        if line["type"] == "batch":
            self.batch = line
        elif line["type"] in ("thread", "object"):
            self.known[line["id"]] = line
        elif line["type"] == "enter":
            self.entered[line["thread"]] = line["time"]
            if line["op"] == "futex_wake":
                self.last_waker[line["object"]] = line["thread"]
        elif line["type"] == "exit" and line["object"] in self.known:
            if line["op"] == "futex_wait":
                self.add_wait(line)
            elif self.known[line["object"]]["kind"] == "tcp" and line["value"] > 0:
                self.add_transfer(line, self.known[line["object"]])

    def add_wait(self, event: Json) -> None:
        thread, waker = event["thread"], self.last_waker.get(event["object"])
        if waker and thread in self.entered:
            row = dict(kind="lock", host=self.batch["host"], tid=self.known[thread]["tid"])
            times = dict(end=event["time"], ns=event["time"] - self.entered[thread])
            self.findings.waits.append({**row, **times, "holder": self.known[waker]})

    def add_transfer(self, event: Json, socket: Json) -> None:
        thread, hop = event["thread"], self.serving.get(socket["id"])
        if not socket["accepted"]:
            if event["op"] == "write":
                wall = self.entered.get(thread, event["time"]) + self.batch["clock_offset"]
                owner = self.last_read.get(thread) or self.last_read.get(None)
                ends = socket["local"], socket["remote"]
                self.findings.writes.setdefault(ends, []).append((wall, owner))
        elif event["op"] == "write" and hop:
            hop.update(answered=True, end_mono_ns=event["time"])
        elif event["op"] == "read":
            if hop is None or hop["answered"]:
                hop = self.serving[socket["id"]] = self.new_hop(event["time"], socket)
                self.findings.hops.append(hop)
            self.last_read[thread] = self.last_read[None] = hop

    def new_hop(self, time: int, socket: Json) -> Json:
        return dict(
            host=self.batch["host"],
            client=socket["remote"],
            server=socket["local"],
            start_mono_ns=time,
            end_mono_ns=time,
            wall=time + self.batch["clock_offset"],
            evidence="inferred",
            answered=False,
            callees=[],
        )


def _graph(root: Json) -> Json:
    hops: list[Json] = [root | {"parent": None}]
    for place, hop in enumerate(hops):
        hops += [callee | {"parent": place} for callee in hop["callees"]]
    return dict(id=root["wall"], hops=hops, blame=[], tiers={}, latency_ns=0)


def read_recordings(folder: Path) -> Findings:
    findings = Findings()
    for recording in folder.glob("*.stitch"):
        reader = HostReader(findings)
        for line in subprocess.check_output([STITCH, "dump", "--json", recording]).splitlines():
            reader.add(json.loads(line))
    return findings


def join_by_time(findings: Findings) -> list[Json]:
    roots: list[Json] = []
    for hop in findings.hops:
        calls = findings.writes.get((hop["client"], hop["server"]), [])
        earlier = bisect_right(calls, hop["wall"], key=lambda call: call[0])
        caller = calls[earlier - 1][1] if earlier else None
        (caller["callees"] if caller else roots).append(hop)
    return [_graph(root) for root in roots]


def blame_by_request(truth: Truth, waits: list[Json]) -> dict[object, Json]:
    true_waits = defaultdict(list)
    for wait in truth.waits:
        true_waits[wait["host"], wait["tid"]].append(wait)
    graphs: dict[object, Json] = defaultdict(lambda: {"blame": []})
    for wait in waits:
        own = true_waits[wait["host"], wait["tid"]]
        place = bisect_right(own, wait["end"], key=lambda true: int(true["start_mono_ns"])) - 1
        if place >= 0 and wait["end"] <= own[place]["end_mono_ns"]:
            graphs[own[place]["request"]]["blame"].append(wait)
    return graphs


def main() -> None:
    for folder in map(Path, sys.argv[1:]):
        truth, findings = Truth.load(folder), read_recordings(folder)
        n = score_graphs(truth, join_by_time(findings)).counts
        n += score_holders(truth, blame_by_request(truth, findings.waits))
        print(
            f"{folder.name}: exact {percent(n['exact'], n['requests'])}, "
            f"links wrong {percent(n['wrong'], n['links'])}, "
            f"missing {percent(n['missing'], n['links'])}, "
            f"true holder {percent(n['held_right_ns'], n['held_ns'])}"
        )


if __name__ == "__main__":
    main()
