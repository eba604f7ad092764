"""One run against a cluster that is already up, and empty."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.witness.client.load import Load, Plan
from lab.witness.client.watch import Watch
from lab.witness.history import SECOND, History
from lab.witness.readers import ask
from lab.witness.stage import PATIENCE


def run(plan: Plan, cluster: str, http: list[str], folder: Path) -> None:
    """Writes `folder`/history.jsonl."""
    history = History(folder / "history.jsonl")
    load = Load(plan, cluster, folder, history)
    history.add("round", name="client", start=load.start, end=load.end, **vars(plan))
    watch = Watch(http, history, plan.seed, load.start, load.end)
    statuses = [ask(watch, node, "status") for node in http]
    if not all(status and not status["acknowledged"] for status in statuses):
        raise SystemExit("every stitcher must answer at --http, and must have taken no event yet")
    limit = (statuses[0]["silence_limit_ns"] or 0) / SECOND
    if not limit:
        raise SystemExit("hosts that die are waited for, so the stitchers need a --silence-limit")
    print(f"The load runs from {load.start // SECOND} to {load.end // SECOND}", flush=True)
    done = threading.Event()
    readers = watch.readers(done)
    with ThreadPoolExecutor(len(readers)) as pool:
        reading = [pool.submit(reader) for reader in readers]
        try:
            load.send()
            _await(watch, "every event to be settled", limit + PATIENCE, lambda: _settled(watch))
            _await(watch, "the last windows", PATIENCE, lambda: watch.read_before > load.end)
        finally:
            done.set()
            load.close()
    for reader in reading:
        reader.result()
    for node in http:
        for question in "audit", "status":
            _await(watch, node, 10, lambda: bool(ask(watch, node, question, last=True)))
    load.record_truth()


def _settled(watch: Watch) -> bool:
    audits = (ask(watch, node, "audit") for node in watch.nodes)
    return all(audit and audit["caught_up"] and audit["open"] == 0 for audit in audits)


def _await(watch: Watch, what: str, seconds: float, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            watch.history.add("stuck", what=what)
            return
        time.sleep(1)
