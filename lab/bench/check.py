"""Checks a cluster's answers against the truth."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from lab.grade.graphs import score_graphs
from lab.grade.product import Source
from lab.grade.report import percent
from lab.grade.truth import Json, Truth
from lab.grade.verdict import judge
from lab.rig.programs import STITCH


def stream_requests(address: str, *flags: str) -> Iterator[Json]:
    command = [str(STITCH), "requests", "--json", "--cluster", address, *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield from map(json.loads, process.stdout)
    if process.returncode != 0:
        raise RuntimeError("stitch requests failed")


def hops_of_a_request(folder: Path) -> float:
    hops = Truth.load(folder).hops
    return len(hops) / len({hop["request"] for hop in hops})


def check(address: str, folder: Path, events: int, graphs: bool) -> Json:
    """`right` is whether the promises held; the share of exact graphs stands beside it."""
    source = Source("--cluster", address)
    truth = Truth.load(folder)
    audit = source.one("audit")
    counts = score_graphs(truth, stream_requests(address) if graphs else []).counts
    verdict = judge(truth, source.one("why"))
    whole = audit["balanced"] and audit["acknowledged"] == events and audit["open"] == 0
    exact = percent(counts["exact"], counts["requests"])
    # With no planned incident, a cause may be named for a rise that the clients saw too.
    fair = verdict.right or verdict.real_rise
    return ({"graded": counts["requests"], "exact": exact} if graphs else {}) | {
        "verdict": "right"
        if verdict.right
        else f"{'unplanned' if fair else 'WRONG'}: {verdict.detail}",
        "right": whole and fair and not counts["wrong_proven"] + counts["bad_sums"],
    }
