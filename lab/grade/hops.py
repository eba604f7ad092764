"""Finds the true hop that one of stitch's hops stands for."""

from bisect import bisect_right
from collections import defaultdict, deque
from itertools import accumulate, groupby
from typing import Optional

from lab.grade.truth import Json


def _endpoint(text: Optional[str]) -> Optional[str]:
    """IPv4-mapped addresses as IPv4. None for a Unix socket."""
    address, _, port = (text or "").rpartition(":")
    if not port.isdigit() or port == "0":
        return None
    return f"{address.strip('[]').removeprefix('::ffff:')}:{port}"


def _end(hop: Json) -> int:
    return int(hop["end_mono_ns"])


def _span(hop: Json) -> tuple[int, int]:
    return hop["start_mono_ns"], hop["end_mono_ns"]


def _connection(hop: Json) -> tuple[str, Optional[str]]:
    return hop["host"], _endpoint(hop["client"])


def peak_overlap(hops: list[Json]) -> int:
    """The most true hops that were open at once on one connection."""
    steps: defaultdict[object, list[tuple[int, int]]] = defaultdict(list)
    for hop in hops:
        if hop.get("stream") or hop.get("pipelined"):
            steps[_connection(hop)] += zip(_span(hop), (1, -1))
    return max((max(accumulate(s for _, s in sorted(lane))) for lane in steps.values()), default=0)


class HopIndex:
    def __init__(self, hops: list[Json]) -> None:
        self._lanes: defaultdict[tuple[str, object], list[Json]] = defaultdict(list)
        self._streams: dict[tuple[object, ...], Json] = {}
        self._pipelines: defaultdict[object, deque[Json]] = defaultdict(deque)
        self._turns: dict[int, list[Json]] = {}  # Candidates, by the identity of stitch's hop.
        for hop in sorted(hops, key=_end):
            self._lanes[hop["host"], _endpoint(hop["client"]) or hop.get("tid")].append(hop)
            if hop.get("stream"):
                self._streams[_connection(hop), hop["stream"]] = hop
        for hop in sorted((hop for hop in hops if hop.get("pipelined")), key=_span):
            self._pipelines[_connection(hop)].append(hop)

    def align_pipelines(self, graphs: list[Json]) -> None:
        """Pairs the hops of pipelined connections by order, passing over true ones that are over.

        Hops with equal times came in one read and left in one write, so nothing tells them apart.
        They share their candidates.
        """
        if not self._pipelines:
            return
        hops = (hop for graph in graphs for hop in graph["hops"])
        piped = sorted((hop for hop in hops if _connection(hop) in self._pipelines), key=_span)
        for (connection, (start, end)), run in groupby(
            sorted(piped, key=_connection), key=lambda hop: (_connection(hop), _span(hop))
        ):
            waiting, candidates = self._pipelines[connection], list[Json]()
            while waiting and _end(waiting[0]) <= start:
                waiting.popleft()
            for hop in run:
                self._turns[id(hop)] = candidates
                if waiting and waiting[0]["start_mono_ns"] <= end:
                    candidates.append(waiting.popleft())

    def find(self, hop: Json, parent: Optional[Json] = None) -> Optional[Json]:
        """The exchange with the hop's stream or turn. `parent` is the true hop of its parent.

        With neither, it is the first on the hop's connection that was not over when the hop began.
        """
        if hop.get("stream") and self._streams:
            return self._streams.get((_connection(hop), hop["stream"]))
        if (candidates := self._turns.get(id(hop))) is not None:
            own = [c for c in candidates if parent and c["request"] == parent["request"]]
            twin = next(iter(own or candidates), None)
            if twin:
                candidates.remove(twin)
            return twin
        client = _endpoint(hop["client"])
        for name in [client] if client else hop["tids"]:
            lane = self._lanes.get((hop["host"], name), [])
            first = bisect_right(lane, hop["start_mono_ns"], key=_end)
            if first < len(lane) and lane[first]["start_mono_ns"] <= hop["end_mono_ns"]:
                return lane[first]
        return None
