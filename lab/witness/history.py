"""What clients sent and got back: one JSON object a line, each with a `kind` and a `time`."""

import hashlib
import json
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
SECOND = 10**9
WINDOW = SECOND // 2
DISK_FAULTS = ("wipe", "roll_back", "damage")
DERIVED = ("stacks", "samples", "services", "profile")  # Worked out when they are asked for.
OTHER_ORIGINS = ("internal", "unknown", "job")  # A plain list of requests leaves these out.
LINKS = ("jobs", "producer", "producer_evidence", "producer_missing", "queued_ns")  # Not stored.


class History:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: Any) -> None:
        with self._lock, self._path.open("a") as file:
            print(json.dumps({"kind": kind, "time": time.time_ns(), **fields}), file=file)

    def entries(self) -> list[Entry]:
        with self._lock:
            return read(self._path)


def read(path: Path) -> list[Entry]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def of_kind(history: Iterable[Entry], kind: str) -> list[Entry]:
    return [entry for entry in history if entry["kind"] == kind]


def last_of(history: Iterable[Entry], question: str) -> list[Entry]:
    """The settled cluster's answers."""
    return [entry for entry in of_kind(history, question) if entry["last"]]


def real_hosts(history: list[Entry]) -> set[str]:
    """Those that a real collector traced. A replayed one is retired only once it is passed."""
    hosts = {entry["host"] for entry in of_kind(history, "collector") + of_kind(history, "ended")}
    return hosts - {entry["who"].removeprefix("sender-") for entry in of_kind(history, "passed")}


def lacks_supplement(shown: Entry) -> bool:
    return "cannot be followed into supplements" in (shown["note"] or "")


def at(entry: Entry) -> str:
    return f"{entry['node']}'s {entry['kind']} at {entry['time']}"


def window_of(request: Entry) -> int:
    """Its id begins with the number of its window."""
    return int(request["id"][:8], 16) * WINDOW


def digest(content: Any) -> str:
    return hashlib.sha256(json.dumps(content, sort_keys=True).encode()).hexdigest()[:16]


def _shape(hops: list[Entry]) -> list[tuple[str, str]]:
    """Each hop with its parent, by what its own host recorded."""
    names = [f"{hop['host']} {hop['client']} {hop['start_mono_ns']}" for hop in hops]
    parents = ["" if hop["parent"] is None else names[hop["parent"]] for hop in hops]
    return sorted(zip(names, parents))


def abridge(request: Entry) -> Entry:
    """What the checks need of a request, with a hash that stands for the rest."""
    return {
        "id": request["id"],
        "final": request["final"],
        "host": request["hops"][0]["host"],
        "events": request["events"],
        "latency": request["latency_ns"],
        "tiers": sum(request["tiers"].values()),
        "blame": sum(row["ns"] for row in request["blame"]),
        "least": min([0, *request["tiers"].values(), *(row["ns"] for row in request["blame"])]),
        "marked": bool(request["doubts"]),
        "external": request["tiers"].get("external", 0),
        "shape": digest(_shape(request["hops"])),
        "hash": digest(request | dict.fromkeys(("final", *LINKS))),
    }


def with_links(request: Entry) -> Entry:
    """Adds its links, and what finds it in the logs of its root's program."""
    root = request["hops"][0]
    return abridge(request) | {
        "origin": request["origin"],
        "port": int((root["client"] or ":0").rpartition(":")[2]),
        "span": [root["start_mono_ns"], root["end_mono_ns"]],
        **{key: request.get(key) for key in LINKS},
        "jobs": [job["id"] for job in request.get("jobs", ()) if job.get("id")],
    }
