"""Holds the jobs of recordings against the logs of their producers and workers."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from lab.rig.programs import STITCH, output

Json = dict[str, Any]
# A library does some work of its own around a job. RQ forks, and saves the result.
SLACK_NS = 50_000_000
SHARED = {"unsplit", "ambiguous"}
WARM_UP = 1  # The order that comes before the collector knows the worker for one.


def ask(folder: Path, *question: str) -> list[Json]:
    lines = output(STITCH, *question, f"--input={folder}", "--json").splitlines()
    return [json.loads(line) for line in lines]


def port_of(hop: Json) -> int:
    return int((hop["client"] or ":0").rpartition(":")[2])


@dataclass
class Grade:
    """Each list has the numbers of orders."""

    logged: int = 0
    jobs: int = 0
    proven: int = 0
    complete: int = 0
    unsplit: int = 0  # They say that their work cannot be told from other jobs'.
    strays: int = 0  # Requests from outside that are not the shop's.
    unmatched: list[int] = field(default_factory=list)  # No job has its call alone.
    unlinked: list[int] = field(default_factory=list)
    mislinked: list[int] = field(default_factory=list)
    falsely_proven: list[int] = field(default_factory=list)
    bounds_off: list[int] = field(default_factory=list)
    wait_off: list[int] = field(default_factory=list)
    outcome_off: list[int] = field(default_factory=list)

    def add(self, run: Json, put: Json, job: Json, producer: Json | None) -> None:
        order, root = run["order"], job["hops"][0]
        self.proven += job["producer_evidence"] == "proven"
        self.complete += job["complete"]
        if producer is None:
            self.unlinked.append(order)
        elif port_of(producer["hops"][0]) != put["port"]:
            self.mislinked.append(order)
            if job["producer_evidence"] == "proven" and job["complete"]:
                self.falsely_proven.append(order)
        before, after = run["began"] - root["start_mono_ns"], root["end_mono_ns"] - run["ns"]
        if max(abs(before), abs(after)) > SLACK_NS:
            self.bounds_off.append(order)
        least, most = run["began"] - put["ns"] - SLACK_NS, run["began"] - put["began"] + 1_000_000
        if not 0.95 * least <= (job["queued_ns"] or 0) <= 1.05 * most:
            self.wait_off.append(order)
        if bool(job.get("failed")) != run["died"]:
            self.outcome_off.append(order)


def grade(folder: Path) -> Grade:
    truth = [json.loads(line) for line in (folder / "jobs.truth.jsonl").read_text().splitlines()]
    puts = {line["order"]: line for line in truth if line["event"] == "put"}
    runs = [line for line in truth if line["event"] == "ran"]
    requests = {one["id"]: one for one in ask(folder, "requests", "--origin=all")}
    jobs = [one for one in requests.values() if one["origin"] == "job"]
    by_port = {}
    for job in jobs:
        charges = [hop for hop in job["hops"] if hop["tier"] == "bank"]
        if len(charges) == 1:
            by_port[port_of(charges[0])] = job
    outside = [one["hops"][0] for one in requests.values() if one["origin"] == "outside"]
    result = Grade(len(runs), len(jobs), strays=sum(hop["tier"] == "bank" for hop in outside))
    makers = [requests.get(job["producer"]) for job in jobs if SHARED & {*job["doubts"]}]
    unsplit = {port_of(maker["hops"][0]) for maker in makers if maker}
    for run in runs:
        if run["order"] == WARM_UP:
            continue
        if puts[run["order"]]["port"] in unsplit:
            result.unsplit += 1
        elif job := by_port.get(run["port"], {}):
            result.add(run, puts[run["order"]], job, requests.get(job["producer"]))
        else:
            result.unmatched.append(run["order"])
    return result
