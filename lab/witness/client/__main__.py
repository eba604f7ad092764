"""Loads a running cluster, reads from it, and judges the record. See docs/lab.md."""

import argparse
import dataclasses
import sys
from pathlib import Path

from lab.witness.checks import report
from lab.witness.client import timing
from lab.witness.client.checks import CHECKS
from lab.witness.client.load import Plan
from lab.witness.client.run import run
from lab.witness.history import SECOND, Entry, of_kind, read


def describe(history: list[Entry]) -> str:
    """What the run met, so that a pass can be weighed."""
    statuses = [entry["answer"] for entry in of_kind(history, "status")]
    nodes = [node for status in statuses for node in status["nodes"]]
    reports = [entry["report"] for entry in of_kind(history, "fleet")]
    outages = of_kind(history, "outage")
    facts = {
        "events": max(status["acknowledged"] for status in statuses),
        "requests compared": sum(len(entry["requests"]) for entry in of_kind(history, "clean")),
        "answers": sum("answer" in entry for entry in history),
        "verdicts": len(of_kind(history, "why")),
        "refusals": len(of_kind(history, "refusal")),
        "statuses with a node down": sum(not all(n["live"] for n in s["nodes"]) for s in statuses),
        "overloaded": sum(status["overloaded"] for status in statuses),
        "MB at most": max(node["memory_bytes"] for node in nodes) >> 20,
        "s answers' age at p99": timing.answer_age(history),
        "s finals' lag": timing.final_lag(history),
        "s to drain": max((timing.backlog_drained(history, each) for each in outages), default=0),
        "s senders' lag": max((r.get("most_behind_ns", 0) for r in reports), default=0) / SECOND,
    }
    return ", ".join(f"{round(count, 1):,} {name}" for name, count in facts.items())


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.witness.client", description=__doc__)
    parser.add_argument(
        "folder", type=Path, help="a new one; without --cluster, one to judge again"
    )
    parser.add_argument("--cluster", help="the stitchers' addresses, with commas")
    parser.add_argument("--http", help="their HTTP addresses, with commas")
    parser.add_argument("--shape", default="real", help="of the bulk, as for `stitch-lab fleet`")
    for flag, default, meaning in (
        ("seed", 1, "of the load"),
        ("seconds", 300, "of load"),
        ("fleets", 4, "that make the bulk of the load; each needs a core for 7 M events/s"),
        ("hosts", 30, "in each of them"),
        ("rate", 50_000, "events/s of each host"),
        ("cut-from", 130, "the second at which a sixth of the hosts are cut off"),
        ("cut-for", 45, "seconds, under the silence limit"),
        ("die-every", 60, "seconds between hosts that die for good"),
        ("visit-every", 20, "seconds between new hosts that stay for 10 s"),
    ):
        parser.add_argument(f"--{flag}", type=int, default=default, help=f"{meaning} ({default})")
    options = parser.parse_args()
    if bool(options.cluster) != bool(options.http):
        parser.error("--cluster and --http go together")
    if options.cluster:
        if options.cut_from + options.cut_for >= options.seconds:
            parser.error("the hosts that are cut off must return before the load ends")
        options.folder.mkdir(parents=True)
        plan = Plan(*(getattr(options, field.name) for field in dataclasses.fields(Plan)))
        run(plan, options.cluster, options.http.split(","), options.folder)
    history = read(options.folder / "history.jsonl")
    return int(not report(history, CHECKS, describe(history)))


if __name__ == "__main__":
    sys.exit(main())
