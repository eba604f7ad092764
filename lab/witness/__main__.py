"""python3 -m lab.witness --seed 1. See docs/lab.md."""

import argparse
import multiprocessing
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from lab.witness import jobs, plague, rounds
from lab.witness.checks import CHECKS, report
from lab.witness.history import Entry, last_of, of_kind, read
from lab.witness.plans import ROUNDS


def describe(history: list[Entry]) -> str:
    """What the run met, so that a pass can be weighed."""
    faults = Counter(kind for entry in of_kind(history, "fault") for kind in entry["faults"])
    statuses = [entry["answer"] for entry in of_kind(history, "status")]
    nodes = [node for status in statuses for node in status["nodes"]]
    facts = {
        "faults": faults.total(),
        "skipped": len(of_kind(history, "skipped")),
        "answers": sum("answer" in entry for entry in history),
        "pages": sum(len(entry["pages"]) for entry in of_kind(history, "list")),
        "refusals": len(of_kind(history, "refusal")),
        "events": max((status["acknowledged"] for status in statuses), default=0),
        "lost": sum(entry["lost"] for entry in of_kind(history, "collector")),
        "shed": sum(e["answer"]["unmatched"]["over_limit"] for e in last_of(history, "audit")[:1]),
        "disk_full": sum(any(node["disk_full"] for node in s["nodes"]) for s in statuses),
        "provisional": sum(
            not r["final"] for e in of_kind(history, "requests") for r in e["answer"]
        ),
        "MB peak": max((entry["peak"] for entry in of_kind(history, "memory")), default=0) >> 20,
        "MB overflow": max((node.get("overflow_bytes") or 0 for node in nodes), default=0) >> 20,
    }
    return ", ".join(f"{count:,} {name}" for name, count in facts.items())


def judge(path: Path) -> bool:
    history = read(path)
    if ROUNDS[history[0]["name"]].die_every:
        return plague.judge(path)
    checks = jobs.checks_of(history) if ROUNDS[history[0]["name"]].jobs else CHECKS
    return report(history, checks, describe(history))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.witness", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=130, help="of load and faults")
    parser.add_argument("--rounds", nargs="+", choices=ROUNDS)
    parser.add_argument("--released", type=Path, help="a release's bin folder, for `upgrade`")
    parser.add_argument("--keep", type=Path, help="a new folder for histories, logs and data")
    parser.add_argument("--check", type=Path, nargs="+", help="only check these histories")
    options = parser.parse_args()
    if options.check:
        return int(not all([judge(path) for path in options.check]))

    possible = [name for name, plan in ROUNDS.items() if options.released or not plan.upgrade]
    options.rounds = options.rounds or possible
    if not set(options.rounds) <= set(possible):
        parser.error("the round `upgrade` needs --released")
    folder = options.keep or Path(tempfile.mkdtemp(prefix=f"witness-{options.seed}-"))
    plays = [
        (name, options.seed, options.seconds, folder / name, options.released)
        for name in options.rounds
    ]
    processes = [multiprocessing.Process(target=rounds.run, args=one, daemon=True) for one in plays]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    passed = all([judge(folder / name / "history.jsonl") for name in options.rounds])
    passed &= all(process.exitcode == 0 for process in processes)
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"Histories and logs are in {folder}")
    return int(not passed)


if __name__ == "__main__":
    sys.exit(main())
