"""Finds the true hop that one of stitch's hops stands for."""

from bisect import bisect_right
from collections import defaultdict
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


class HopIndex:
    def __init__(self, hops: list[Json]) -> None:
        self._lanes: defaultdict[tuple[str, object], list[Json]] = defaultdict(list)
        for hop in sorted(hops, key=_end):
            self._lanes[hop["host"], _endpoint(hop["client"]) or hop.get("tid")].append(hop)

    def find(self, hop: Json) -> Optional[Json]:
        """The first exchange on the hop's connection that was not over when the hop began."""
        client = _endpoint(hop["client"])
        for name in [client] if client else hop["tids"]:
            lane = self._lanes.get((hop["host"], name), [])
            first = bisect_right(lane, hop["start_mono_ns"], key=_end)
            if first < len(lane) and lane[first]["start_mono_ns"] <= hop["end_mono_ns"]:
                return lane[first]
        return None
