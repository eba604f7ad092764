"""Hundreds of hosts die for good while stitchers are harmed. The load and checks are `client`'s."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.witness.checks import report
from lab.witness.client import checks
from lab.witness.client.__main__ import describe
from lab.witness.client.load import LEAD, Plan
from lab.witness.client.run import run
from lab.witness.faults import Faults
from lab.witness.history import SECOND, of_kind, read
from lab.witness.plans import Round
from lab.witness.progress import await_seal
from lab.witness.stage import Stage

# These hold only while one stitcher at a time is harmed. Here all may be down at once.
_OF_SPEED = (checks.answers_are_fresh, checks.finals_keep_up, checks.backlog_drains)


def play(stage: Stage, plan: Round, seed: int, seconds: int) -> None:
    load = Plan(
        seed=seed,
        seconds=seconds,
        fleets=1,
        hosts=plan.hosts,
        rate=plan.rate,
        shape="real",
        cut_from=seconds // 2,
        cut_for=5,
        die_every=plan.die_every,
        visit_every=seconds,
    )
    (folder := stage.folder / "client").mkdir()
    start = time.time_ns() + LEAD
    with ThreadPoolExecutor() as pool:
        client = pool.submit(run, load, stage.address, list(stage.http.values()), folder)
        await_seal(stage, start - SECOND)
        Faults(stage, f"{seed} {plan}", [], plan, start).run(start + seconds * SECOND)
        while not client.done():
            stage.wait(1)
    client.result()


def judge(path: Path) -> bool:
    """`path` is the stage's history. The client has its own."""
    history = read(path.parent / "client" / path.name)
    history += [entry for entry in read(path) if entry["kind"] in ("fault", "exit", "stuck")]
    history[0]["name"] = read(path)[0]["name"]
    faults = sum(len(entry["faults"]) for entry in of_kind(history, "fault"))
    met = f"{faults} faults, {len(of_kind(history, 'death'))} dead hosts, {describe(history)}"
    return report(history, [check for check in checks.CHECKS if check not in _OF_SPEED], met)
