"""Looks at a cluster as its users do, while it is being harmed."""

import itertools
import threading
from typing import Any

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.members import Member


def ask(node: Member, question: str) -> list[Any] | None:
    return get(node.http, question, 2).lines()


def etcd_is_healthy(member: Member) -> bool:
    return get(member.listen, "/health", 2).lines() == [{"health": "true"}]


def status(node: Member) -> Any:
    return (ask(node, "status") or [None])[0]


def is_whole(cluster: Cluster) -> bool:
    """Whether every node says that everything has two copies, so that a disk may be lost."""
    return all(
        seen
        and seen["meta_store_reachable"]
        and not seen["repairing"]
        and sum(node["live"] for node in seen["nodes"]) == len(cluster.nodes)
        and all(h["copies"] >= 2 for h in seen["hosts"] if h["owner"] and h["state"] != "closed")
        for seen in map(status, cluster.nodes)
    )


class Witness:
    """Asks each node in turn for all windows, and notes any final one that changes or goes."""

    def __init__(self, cluster: Cluster) -> None:
        self.finals: dict[int, Any] = {}
        self.violations: list[str] = []
        self.answers = 0
        self._cluster = cluster
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stop.set()
        self._thread.join()

    def _watch(self) -> None:
        for node in itertools.cycle(self._cluster.nodes):
            if self._stop.wait(0.2):
                return
            if (windows := ask(node, "windows")) is not None:
                self.note(node.data.name, windows)

    def note(self, who: str, windows: list[Any]) -> None:
        self.answers += 1
        finals = {window["start_ns"]: window for window in windows if window["final"]}
        # A node may not have heard of the latest seal, but what it calls final must be complete.
        known_before = max(finals, default=0)
        frontier = max(self.finals, default=0)
        for start in sorted(finals.keys() | self.finals.keys()):
            before, now = self.finals.get(start), finals.get(start)
            if before != now and start <= (known_before if now is None else frontier):
                self.violations.append(f"{who} shows {now} for the final window {before}")
        self.finals |= finals
