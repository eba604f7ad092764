"""Holds the requests that stitch lists at the entry against those that the clients made."""

from dataclasses import dataclass

from lab.grade.product import is_from_outside
from lab.grade.truth import NO_REQUEST, Json, Truth


def _p99(latencies: list[int]) -> int:
    return sorted(latencies)[len(latencies) * 99 // 100] if latencies else 0


def _latency(client: Json) -> int:
    """Up to the reply's arrival. The generator's own wait for a CPU is no server's doing."""
    return int(client["latency_ns"] - client.get("unread_ns", 0))


@dataclass(frozen=True)
class Entries:
    made: int
    listed: int
    client_p99_ns: int
    listed_p99_ns: int

    def __bool__(self) -> bool:
        return self.made > 0

    def __str__(self) -> str:
        p99s = f"{self.listed_p99_ns / 1e6:.2f} ms for {self.client_p99_ns / 1e6:.2f}"
        return f"ENTRIES {self.listed} for {self.made}, p99 {p99s}"

    def count_fits(self) -> bool:
        return abs(self.listed - self.made) * 1000 <= self.made

    def p99_fits(self) -> bool:
        return abs(self.listed_p99_ns - self.client_p99_ns) <= max(self.client_p99_ns / 20, 300_000)


def compare_entries(truth: Truth, graphs: list[Json]) -> Entries:
    roots = [hop for hop in truth.hops if hop["parent"] is None and hop["request"] != NO_REQUEST]
    served = {hop["request"] for hop in roots}
    hosts = {hop["host"] for hop in roots}
    listed = [
        graph["latency_ns"]
        for graph in graphs
        if graph["hops"][0]["host"] in hosts and is_from_outside(graph)
    ]
    # A request that failed on a connection which its server had closed has reached no server.
    sent = [
        line for line in truth.clients.values() if line.get("ok", True) or line["request"] in served
    ]
    made = [] if truth.sampled else [_latency(line) for line in sent + truth.unanswered]
    return Entries(len(made), len(listed), _p99(made), _p99(listed))
