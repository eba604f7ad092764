"""Watches whether a cluster goes on while a fault lasts."""

import time

from lab.witness.history import SECOND, WINDOW, Entry
from lab.witness.readers import ask
from lab.witness.stage import Stage

# The manual says that a whole cluster goes on past each of these.
PASSED = (
    "kill",
    "pause",
    "cut_off",
    "uncallable",
    "wrong_clock",
    "retire",
    "silence",
    "replace",
    "double",
    "etcd_pause",
    "zone_kill",
    "zone_pause",
    "zone_cut_off",
    "zone_wipe",
)
PATIENCE = 60 * SECOND


def await_seal(stage: Stage, end: int) -> None:
    def passed() -> bool:
        statuses = (ask(stage, node, "status") for node in stage.http)
        first: Entry = next(filter(None, statuses), {})  # Another fault may be keeping one down.
        return (first.get("final_before_ns") or 0) >= end

    stage.wait_for(f"the seal to reach {end}", passed)


def watch(stage: Stage, fault: str, node: str) -> None:
    """Waits until `node` shows a window that is yet to come: final, or without etcd in any state.

    It needs hosts that send in real time.
    """
    began = time.time_ns()
    wanted = (began + 3 * SECOND) // WINDOW * WINDOW
    shown = False
    while not shown and time.time_ns() < began + PATIENCE:
        stage.wait(0.3)
        rows = ask(stage, node, "windows", (wanted, wanted + PATIENCE)) or []
        shown = any(row["final"] or fault == "etcd_pause" for row in rows)
    stage.history.add("progress", fault=fault, node=node, began=began, shown=shown)
