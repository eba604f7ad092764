"""Three pods on two nodes, whose logs are held against the cluster's requests."""

import json
import time
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from lab.kube.release import Release, eventually

SECOND = 10**9
# The guests' clocks differ by up to a second, and a request may be under way at a gap's edge.
SLACK = 2 * SECOND


@dataclass(frozen=True)
class Served:
    """A line of a server's log."""

    host: str
    wall_ns: int
    mono_ns: int
    client: str
    path: str


def pod_spec(role: str, container: str, node: int, user: int = 0) -> dict[str, Any]:
    program = (Path(__file__).parent / "app.py").read_text()
    only = {
        "name": container,
        "image": "local.test/python:1",
        "args": ["-c", program, role],
        "volumeMounts": [{"name": "logs", "mountPath": "/logs"}],
        "resources": {"requests": {"cpu": "100m"}},
    }
    if role == "store":
        only["readinessProbe"] = {"httpGet": {"port": 8000, "path": "/up"}, "timeoutSeconds": 10}
    return {
        "automountServiceAccountToken": False,
        "nodeSelector": {"kubernetes.io/hostname": f"node-{node}"},
        "securityContext": {"runAsUser": user, "runAsGroup": user},
        "containers": [only],
        "volumes": [{"name": "logs", "hostPath": {"path": "/logs"}}],
    }


def as_time(nanoseconds: int) -> str:
    return datetime.fromtimestamp(nanoseconds // SECOND, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class Shop:
    def __init__(self, release: Release) -> None:
        self.release = release
        self.cluster = release.cluster
        self.began_ns = time.time_ns()
        self.served: set[Served] = set()
        self._unlogged = "", range(0)  # A host, and a time of which its log is lost.

    def open(self) -> None:
        self.cluster.create("Namespace", {"name": "shop"})
        for name in "front", "store":
            service = {"selector": {"app": name}, "ports": [{"port": 8000}]}
            self.cluster.create("Service", {"name": name, "namespace": "shop"}, spec=service)
        for name, spec in {
            "store": pod_spec("store", "store", 2, user=1000),
            "front": pod_spec("front", "web", 1),
            "load": pod_spec("load", "load", 1),
        }.items():
            template = {"metadata": {"labels": {"app": name}}, "spec": spec}
            wanted = {"selector": {"matchLabels": {"app": name}}, "template": template}
            metadata = {"name": name, "namespace": "shop"}
            self.cluster.create("Deployment", metadata, "apps/v1", spec=wanted)
        self.await_open()

    def await_open(self) -> None:
        wait = "wait", "--for=condition=Available", "deployment", "--all", "--timeout=9m"
        self.cluster.kubectl("-n=shop", *wait)

    def read_logs(self) -> None:
        for node in self.cluster.nodes.values():
            for line in node.run("cat /logs/front.* /logs/store.* 2>&- || true").splitlines():
                wall, mono, client, path = line.split()
                self.served.add(Served(node.name, int(wall), int(mono), client, path))

    def switch_off(self, number: int) -> None:
        began = time.time_ns()
        self.read_logs()
        self.cluster.nodes[number].switch_off()
        self._unlogged = self.cluster.nodes[number].name, range(
            began - SLACK, time.time_ns() + SLACK
        )

    def gaps(self) -> list[Any]:
        """The times about which the cluster says that it does not know."""
        audit = eventually(lambda: self.release.ask("audit"), "an audit")[0]
        return [*audit["unwatched"], *audit["missing"]]

    def unseen(self) -> list[Served]:
        """The logged requests up to now that no final result has.

        Asserts that the cluster admits a gap at each, and has no request that was not logged.
        """
        until = time.time_ns()
        span = f"{as_time(self.began_ns - SLACK)}..{as_time(until + 4 * SLACK)}"
        question = f"requests?origin=all&final=true&range={span}"
        requests = eventually(lambda: self.release.ask(question), "final results")
        (self.cluster.folder / "requests.json").write_text(json.dumps(requests))
        self.read_logs()
        logged = defaultdict(list)
        for one in self.served:
            logged[one.host, one.client].append(one)
        seen: set[Served] = set()
        for request in requests:
            for hop in request["hops"]:
                if not (hop["server"] or "").endswith(":8000"):
                    continue
                times = range(hop["start_mono_ns"], hop["end_mono_ns"] + 1)
                lines = {one for one in logged[hop["host"], hop["client"]] if one.mono_ns in times}
                assert not lines & seen, f"counted twice: {request}"
                unlogged = (
                    hop["host"] == self._unlogged[0] and request["start_ns"] in self._unlogged[1]
                )
                assert lines or unlogged or hop["outcome"] != "replied", f"not served: {request}"
                seen |= lines
        missed = sorted(
            (one for one in self.served - seen if one.wall_ns < until), key=lambda one: one.wall_ns
        )
        gaps = self.gaps()
        silent = [one for one in missed if not any(covers(gap, one) for gap in gaps)]
        assert not silent, f"{len(silent)} are missed outside {gaps}: {silent[:3]} {silent[-3:]}"
        assert len(seen) > 20
        print(f"{len(seen)} logged requests are in results, and {len(missed)} in gaps")
        return missed


def covers(gap: Any, served: Served) -> bool:
    begin, end = gap["from_ns"] or 0, gap["to_ns"] or served.wall_ns
    return gap["host"] == served.host and bool(begin - SLACK <= served.wall_ns <= end + SLACK)
