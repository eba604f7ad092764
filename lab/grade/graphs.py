"""Scores request graphs: their links, their latencies and their sums."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from statistics import median
from typing import Iterable, Optional

from lab.grade.hops import HopIndex
from lab.grade.product import is_from_outside
from lab.grade.truth import NO_REQUEST, Json, Truth

CASES_PER_FAULT = 2


@dataclass
class GraphScore:
    """`counts` has these keys, and can be added up over runs.

    requests, exact: true requests, and those whose graph has just the true hops and parents.
    slow, slow_exact: the same for the slowest 1%.
    complete: true requests whose graph says so. false_complete: those that are not exact.
    undoubted, false_undoubted: the same for `complete` and `likely` together.
    invented: true callees that are listed as requests from outside.
    links: true links. Each is right, wrong or missing. right_proven and wrong_proven are subsets.
    extra: linked hops that the truth does not have. split: one true hop given as several.
    spurious: graphs with no true hop.
    bad_sums: graphs whose tiers or blame miss the latency by over 1%.
    total_ns, unknown_ns: all latency, and that blamed on `unknown`.
    """

    counts: Counter[str] = field(default_factory=Counter)
    cases: list[str] = field(default_factory=list)
    latency_gap_ns: Optional[float] = None  # Median of the client's measure less stitch's.
    graph_of: dict[object, Json] = field(default_factory=dict)  # By true request.

    def fault(self, name: str, detail: str) -> None:
        self.counts[name] += 1
        if self.counts[name] <= CASES_PER_FAULT:
            self.cases.append(f"{name}: {detail}")


def _show(hop: Optional[Json]) -> str:
    if hop is None:
        return "no true hop"
    owner = f" request {hop['request']} hop {hop['hop']}" if "request" in hop else ""
    threads = hop.get("tids") or hop.get("tid") or ""
    span = f"{hop['start_mono_ns']}+{(hop['end_mono_ns'] - hop['start_mono_ns']) // 1000}us"
    stream = f"#{hop['stream']}" if hop.get("stream") else ""
    return f"[{hop['host']} {hop['client']}{stream} {span} {threads}{owner}]"


def _is_parent(parent: Optional[Json], child: Json) -> bool:
    return parent is not None and (
        (parent["request"], parent["hop"]) == (child["request"], child["parent"])
    )


class _Grader:
    def __init__(self, truth: Truth, graphs: list[Json]) -> None:
        self.truth = truth
        self.index = HopIndex(truth.hops)
        self.index.align_pipelines(graphs)
        self.score = GraphScore()
        self.requests: defaultdict[object, list[Json]] = defaultdict(list)
        for hop in truth.hops:
            if hop["request"] != NO_REQUEST and not hop.get("optional"):
                self.requests[hop["request"]].append(hop)
        self.seen: dict[int, str] = {}  # Graph ids, by the identity of true hops.
        self.linked: set[int] = set()
        self.exact: set[object] = set()

    def add(self, graph: Json) -> None:
        self.add_sums(graph)
        twins: list[Optional[Json]] = []
        for hop in graph["hops"]:
            twins.append(
                self.index.find(hop, None if hop["parent"] is None else twins[hop["parent"]])
            )
        if not any(twins):
            if not self.truth.sampled:
                self.score.fault("spurious", f"{graph['id']} {_show(graph['hops'][0])}")
            return
        sound = all([self.add_hop(graph, twins, place) for place in range(len(twins))])
        root = twins[0]
        if root is not None and root["parent"] is not None and is_from_outside(graph):
            self.score.fault("invented", f"{graph['id']} is {_show(root)}")
        if root is None or root["parent"] is not None or root.get("optional"):
            return
        self.score.graph_of.setdefault(root["request"], graph)
        required = [twin for twin in twins if twin and not twin.get("optional")]
        if sound and len(required) == len(self.requests.get(root["request"], [])):
            self.exact.add(root["request"])

    def add_hop(self, graph: Json, twins: list[Optional[Json]], place: int) -> bool:
        hop, twin = graph["hops"][place], twins[place]
        where = f"{graph['id']} {_show(hop)}"
        if twin is None:
            self.score.fault("extra", where)
            return False
        optional = twin.get("optional", False)
        first = id(twin) not in self.seen
        self.seen[id(twin)] = graph["id"]
        if not first and not optional:
            self.score.fault("split", f"{where} is part of {_show(twin)}")
            self.exact.discard(twin["request"])
        if hop["parent"] is None:
            return first
        parent, proven = twins[hop["parent"]], hop["evidence"] == "proven"
        self.linked.add(id(twin))
        if not _is_parent(parent, twin):
            detail = f"{where} is {_show(twin)}, but was put under {_show(parent)}"
            self.score.fault("wrong", detail)
            if proven:
                self.score.fault("wrong_proven", detail)
            return False
        if first and not optional and twin["request"] != NO_REQUEST:
            self.score.counts.update(right=1, right_proven=proven)
        return first or optional

    def add_sums(self, graph: Json) -> None:
        latency = graph["latency_ns"]
        sums = sum(graph["tiers"].values()), sum(row["ns"] for row in graph["blame"])
        if any(abs(total - latency) > latency / 100 for total in sums):
            self.score.fault("bad_sums", f"{graph['id']} took {latency} ns, not {sums}")
        unknown = sum(row["ns"] for row in graph["blame"] if row["kind"] == "unknown")
        self.score.counts.update(total_ns=latency, unknown_ns=unknown)

    def finish(self) -> GraphScore:
        durations = {}
        for request, hops in self.requests.items():
            for hop in hops:
                if hop["parent"] is None:
                    durations[request] = hop["end_mono_ns"] - hop["start_mono_ns"]
            if request in durations:  # Otherwise the run ended first, and its truth is partial.
                self.count_missing(hops)
        for request, graph in self.score.graph_of.items():
            for claim, made in ("complete", graph["complete"]), ("undoubted", not graph["doubts"]):
                if made and request in durations:
                    self.score.counts[claim] += 1
                    if request not in self.exact:
                        self.score.fault(f"false_{claim}", graph["id"])
        slow = sorted(durations, key=durations.__getitem__)[len(durations) * 99 // 100 :]
        self.score.counts.update(
            requests=len(durations),
            exact=len(self.exact),
            slow=len(slow),
            slow_exact=len(self.exact.intersection(slow)),
        )
        gaps = [
            self.truth.clients[request]["latency_ns"] - graph["latency_ns"]
            for request, graph in self.score.graph_of.items()
            if request in self.truth.clients
        ]
        self.score.latency_gap_ns = median(gaps) if gaps else None
        return self.score

    def count_missing(self, hops: list[Json]) -> None:
        for hop in hops:
            self.score.counts["links"] += hop["parent"] is not None
            if id(hop) not in self.seen:
                name = "missing_root" if hop["parent"] is None else "missing"
                self.score.fault(name, f"{_show(hop)} is in no graph")
            elif hop["parent"] is not None and id(hop) not in self.linked:
                self.score.fault("missing", f"{_show(hop)} is the root of {self.seen[id(hop)]}")


def score_graphs(truth: Truth, graphs: Iterable[Json]) -> GraphScore:
    graphs = list(graphs)
    grader = _Grader(truth, graphs)
    for graph in graphs:
        grader.add(graph)
    return grader.finish()
