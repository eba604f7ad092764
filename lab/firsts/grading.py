"""What makes the first cause of a verdict right, vague, silent or wrong."""

import json
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from lab.firsts.estate import HOSTS, Estate, tier_of

Json = dict[str, Any]
DETAILS = "function stack reason lock_name syscall thread holder holder_stack peer text via".split()
WAITS = ("queue", "lock", "wait", "ipc")
# The callers of everything: to name one of these is to name no function, not a wrong one.
HANDLERS = r"serve|main\.quote|render(\(|$)|main\.(stock|catalog|every)|^main$|keep_house"


@dataclass(frozen=True)
class Sign:
    """One way to be right: a place, any of some kinds, and a pattern in the cause's details."""

    place: str  # A host, a tier (for any of its hosts), `network:HOST` or `external:HOST`.
    kinds: str
    details: str = ""


@dataclass(frozen=True)
class Incident:
    name: str
    source: str
    truth: str
    signs: tuple[Sign, ...]
    near: tuple[str, ...] = ()  # Places besides the signs' that are vague, not wrong.
    function: str = ""  # The pattern of the application's functions that burn the CPU, if any.
    act: Callable[[Estate], None] | None = None  # What it does besides setting the flag.


def is_at(row: Json, place: str) -> bool:
    """A row that names only a tier is at a host only if the tier has no other."""
    prefix, _, host = place.rpartition(":")
    if prefix != (row["kind"] if row["kind"] in ("network", "external") else ""):
        return False
    if prefix or row.get("host"):
        named = [row.get("host") or "", *([row.get("peer") or ""] if prefix == "network" else [])]
        return any(host in (name, tier_of(name)) for name in named)
    return host == row["tier"] or [h for h in HOSTS if tier_of(h) == row["tier"]] == [host]


def shows(cause: Json, sign: Sign) -> bool:
    kinds = {cause["kind"], "calls" if cause.get("calls") else ""}
    if cause["kind"] in WAITS:
        kinds.add((cause.get("holder") or {}).get("doing", ""))
    led = {k: v for k, v in (cause.get("leads_to") or {}).items() if k != "stacks"}
    details = json.dumps([led, *(cause.get(field) for field in DETAILS)])
    return any(
        is_at(row, sign.place) and found & set(sign.kinds.split())
        for row, found in [(cause, kinds), *([(led, {led["kind"]})] if led else [])]
    ) and bool(re.search(sign.details, details))


def grade(incident: Incident, verdict: Json) -> str:
    if not verdict.get("causes"):
        return "silent"
    cause = verdict["causes"][0]
    if any(shows(cause, sign) for sign in incident.signs):
        return "right"
    places = [*incident.near, *(sign.place for sign in incident.signs)]
    if not cause.get("host"):
        places += [tier_of(place) for place in places]
    if not any(is_at(cause, place) for place in places):
        return "wrong"
    burner = cause.get("function") if cause["kind"] == "cpu" else None
    if burner and not re.search(f"{incident.function or HANDLERS}|{HANDLERS}", burner):
        return "wrong"
    return "vague"
