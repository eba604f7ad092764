"""Clients that keep asking each stitcher, and record every answer."""

import json
import random
import re
import threading
import time
import zlib
from typing import Any, Protocol
from urllib.parse import urlencode

from lab.rig.api import get
from lab.witness.history import (
    DERIVED,
    OTHER_ORIGINS,
    SECOND,
    WINDOW,
    Entry,
    History,
    abridge,
    digest,
    with_links,
)
from lab.witness.stage import Stage

_ROW = ("start_ns", "stored", "final", "waiting_for", "digest", "requests", "events", "lost")
_FIGURES = ("failed", "p50_ns", "p90_ns", "p99_ns", "sealed_without", "origins")
_HOST = ("host", "stream", "state", "acknowledged", "lost", "progress_ns")
_NODE = ("live", "disk_full", "overflow_bytes", "memory_bytes", "memory_limit")
# Questions with a filter, which are recorded under a name of their own.
_FILTERED = {"slowest": "requests", "known": "requests", "entered": "windows", "host_why": "why"}
_FILTERED |= dict.fromkeys((*OTHER_ORIGINS, "stored", "every", "with_late", "linked"), "requests")
_FILTERED |= {"told": "incidents"}


class Stitchers(Protocol):
    history: History
    http: dict[str, str]  # Their addresses, by name.


def span(begin: int, end: int) -> str:
    return "..".join(f"{ns // SECOND}.{ns % SECOND:09d}" for ns in (begin, end))


def shorten(question: str, lines: list[Entry]) -> Any:
    if question == "linked":
        return [with_links(line) for line in lines]
    if question in ("queues", "told"):
        return lines
    question = _FILTERED.get(question, question)
    if question == "requests":
        return [abridge(line) for line in lines]
    if question == "show":
        return abridge(lines[0]) | {"path": sum(step["ns"] for step in lines[0]["path"])}
    if question == "incidents":
        return [[line[key] for key in ("state", "entry", "began_ns", "ended_ns")] for line in lines]
    if question == "blame":
        return {"ns": sum(line["ns"] for line in lines)}
    if question == "heatmap":
        for column in lines[0]["columns"]:
            column["cells"] = sum(count for _, _, count in column["cells"])
    if question == "windows":
        return [{key: line[key] for key in _ROW + _FIGURES} for line in lines]
    if question == "status":
        hosts = [{key: host[key] for key in _HOST} for host in lines[0]["hosts"]]
        nodes = [{key: node.get(key) for key in _NODE} for node in lines[0]["nodes"]]
        return lines[0] | {"hosts": hosts, "nodes": nodes}
    return lines[0]


def ask(
    stage: Stitchers,
    node: str,
    question: str,
    *ranges: tuple[int, int],
    last: bool = False,
    **parameters: Any,
) -> Any:
    """Records one answer and returns it, or None. `last` marks those of a settled cluster."""
    query = urlencode(parameters | {key: span(*r) for key, r in zip(("range", "baseline"), ranges)})
    path = f"{_FILTERED.get(question, question)}?{query}"
    if question == "show":
        path = f"requests/{parameters['id']}"
    asked = time.time_ns()
    reply = get(stage.http[node], path, 120 if last else 5)
    call: Entry = {
        "node": node,
        "asked": asked,
        "ranges": ranges,
        "last": last,
        "parameters": parameters,
    }
    if reply.status != 200:
        stage.history.add(
            "refusal", question=question, status=reply.status, error=reply.body, **call
        )
        return None
    lines = reply.body.encode().splitlines()
    if question in DERIVED:
        answer = {"lines": len(lines), "hash": digest(reply.body)}
    else:
        answer = shorten(question, [json.loads(line) for line in lines])
    if question == "requests" and last:
        call["checksums"] = [zlib.crc32(line) for line in lines]
    stage.history.add(question, answer=answer, note=reply.note, **call)
    return answer


def scrape(stage: Stitchers, node: str, last: bool = False) -> None:
    """Records the counters that are of the whole cluster."""
    reply = get(stage.http[node], "/metrics", 5)
    if reply.status == 200:
        counters = re.findall(r"^stitch_(events_\w+_total\S*) (\S+)$", reply.body, re.MULTILINE)
        stage.history.add("metrics", node=node, answer={key: float(n) for key, n in counters})
    counts = re.findall(r"^stitch_request_duration_seconds_count\S* (\S+)$", reply.body, re.M)
    # Asked afterwards, so that all which was counted lies before it. A status can lag the seal.
    if reply.status != 200 or not (extent := get(stage.http[node], "extent", 5).lines()):
        return
    count, stored = sum(int(float(n)) for n in counts), extent[0]["stored_before_ns"] or 0
    stage.history.add("counted", node=node, answer=count, stored_before_ns=stored, last=last)


def keep_reading(
    stage: Stage, node: str, seed: int, start: int, behind: int, done: threading.Event
) -> None:
    """The load's dates are `behind` the clock, at first."""
    dice = random.Random(f"{seed} {node}")
    sealed = start
    while not done.wait(0.25):
        now = max(sealed, (time.time_ns() - behind) // WINDOW * WINDOW)
        ask(stage, node, "windows", (sealed - 10 * SECOND, now + SECOND))
        status = ask(stage, node, "status")
        sealed = max(sealed, status and status["final_before_ns"] or 0)
        old = dice.randrange(start, sealed + 1, WINDOW)
        edge = sealed + WINDOW * dice.randint(-2, 1)
        window = dice.choice([old, edge, edge, now - 3 * WINDOW])
        listed = ask(stage, node, "requests", (window, window + WINDOW))
        if status and (status["stored_before_ns"] or 0) > sealed:
            window = dice.randrange(sealed, status["stored_before_ns"], WINDOW)
            ask(stage, node, "stored", (window, window + WINDOW), stored="true")
        ask(stage, node, "audit")
        scrape(stage, node)
        if dice.random() < 0.3:
            step = 5 * SECOND
            at = dice.choice([old, edge]) // step * step
            ask(stage, node, "why", (at - step, at), (at - 2 * step, at - step))
            ask(stage, node, "windows", (old - step, old + step))
            ask(stage, node, "why")
        if listed and listed[0]["final"]:
            ask(stage, node, "show", id=listed[0]["id"])
        if old < sealed and dice.random() < 0.3:
            ask(stage, node, "slowest", (old, sealed), slowest=dice.choice([1, 8, 30]))
            ask(stage, node, "heatmap", (old, now), columns=dice.choice([2, 10, 240]))
            ask(stage, node, "blame", (old, min(old + 5 * SECOND, sealed)))


def keep_deriving(stage: Stage, seed: int, period: tuple[int, int], done: threading.Event) -> None:
    """Returns to a few final ranges and requests again and again, through any stitcher."""
    dice = random.Random(f"{seed} derived")
    begins = range(*period, (period[1] - period[0]) // 8 // WINDOW * WINDOW)
    slowest: dict[int, str] = {}
    while not done.wait(0.25):
        node, begin = dice.choice(list(stage.http)), dice.choice(begins)
        part = begin, begin + 2 * SECOND
        status = ask(stage, node, "status")
        if not status or (status["final_before_ns"] or 0) < part[1]:
            continue
        for question in DERIVED:
            ask(stage, node, question, part)
        for row in ask(stage, node, "slowest", part, slowest=1) or ():
            slowest.setdefault(begin, row["id"])
        if begin in slowest:
            ask(stage, node, "show", id=slowest[begin])


def keep_asking_of_jobs(stage: Stage, seed: int, start: int, done: threading.Event) -> None:
    """Of the present and of the past, through any stitcher."""
    dice = random.Random(f"{seed} jobs")
    while not done.wait(0.25):
        node, now = dice.choice(list(stage.http)), time.time_ns() // WINDOW * WINDOW
        old = dice.randrange(start, max(now, start) + 1, 5 * SECOND)
        for begin in old, now - dice.choice([2, 4, 8]) * SECOND:
            ask(stage, node, "linked", (begin, begin + 2 * SECOND), origin="all", links="true")
        ask(stage, node, "queues", (old, old + 5 * SECOND))
        ask(stage, node, "queues")
        if dice.random() < 0.3:
            ask(stage, node, "told")
