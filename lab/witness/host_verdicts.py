"""`why --host`, whose sums a stitcher may keep from one question to the next."""

import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from lab.rig.programs import STITCH
from lab.witness.history import SECOND, Entry, at, of_kind, read
from lab.witness.readers import ask, span
from lab.witness.stage import Stage

HOSTS = ("gateway-1", "ledger-2")
STEP = 4 * SECOND
COMPARED = 8  # Verdicts that are also worked out from the recordings.


def keep_asking(stage: Stage, seed: int, period: tuple[int, int], done: threading.Event) -> None:
    """Its periods overlap, and many are first asked about while they are provisional."""
    dice = random.Random(f"{seed} hosts")
    while not done.wait(0.1):
        if ends := range(period[0] + 3 * STEP, min(time.time_ns() + STEP, period[1]), STEP):
            end = dice.choice([ends[-1], dice.choice(ends[-4:]), dice.choice(ends)])
            begin = end - dice.choice([1, 2]) * STEP
            node, host = dice.choice(list(stage.http)), dice.choice(HOSTS)
            ask(stage, node, "host_why", (begin, end), (begin - STEP, begin), host=host)
            ask(stage, node, "host_why", (begin, end), host=host, against="peers")


def ask_recordings(stage: Stage, recordings: Path) -> None:
    final = _final(read(stage.folder / "history.jsonl"))
    if not final:
        raise TimeoutError("a final verdict about a host")
    for entry in final[:: len(final) // COMPARED + 1]:
        periods = {key: span(*one) for key, one in zip(("range", "baseline"), entry["ranges"])}
        flags = [f"--{key}={value}" for key, value in (entry["parameters"] | periods).items()]
        output = subprocess.check_output([STITCH, "why", f"--input={recordings}", "--json", *flags])
        stage.history.add("clean_host_why", question=_question(entry), answer=json.loads(output))


def host_verdicts_stay(history: list[Entry]) -> Iterator[str]:
    """A final one is the same whenever and wherever it is asked for, with --input's figures."""
    first: dict[str, Entry] = {}
    for entry in _final(history):
        earlier = first.setdefault(_question(entry), entry)
        now, then = entry["answer"], earlier["answer"]
        if keys := [key for key in {*now, *then} - {"at_ns"} if now.get(key) != then.get(key)]:
            yield f"{at(entry)} and {at(earlier)} differ in {sorted(keys)}"
    for clean in of_kind(history, "clean_host_why"):
        entry = first[clean["question"]]
        for key in "range", "baseline":
            if entry["answer"][key] != clean["answer"][key]:
                yield f"{at(entry)} has {entry['answer'][key]}, and --input {clean['answer'][key]}"


def _final(history: list[Entry]) -> list[Entry]:
    return [entry for entry in of_kind(history, "host_why") if entry["answer"]["final"]]


def _question(entry: Entry) -> str:
    return json.dumps([entry["ranges"], entry["parameters"]])
