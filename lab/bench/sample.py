"""Grades the graphs of a few seconds, where a run has too many to read them all.

The truth is that of one simulated fleet. Only the middle half of its requests in the range is
graded, since those at the edges may be filed outside it.
"""

import argparse
import json
from pathlib import Path

from lab.bench.check import stream_requests
from lab.grade.graphs import score_graphs
from lab.grade.hops import HopIndex
from lab.grade.truth import Json, Truth


def grade_range(truth: Truth, address: str, span: str) -> Json:
    index = HopIndex(truth.hops)
    found: list[tuple[int, Json]] = []
    read = 0
    for graph in stream_requests(address, f"--range={span}"):
        read += 1
        if twin := next(filter(None, map(index.find, graph["hops"])), None):
            found.append((twin["request"], graph))
    ids = sorted(request for request, _ in found)
    middle = range(ids[len(ids) // 4], ids[3 * len(ids) // 4] + 1)
    part = Truth([{"type": "sampled"}, *(hop for hop in truth.hops if hop["request"] in middle)])
    counts = score_graphs(part, (graph for request, graph in found if request in middle)).counts
    return {"range": span, "graphs_read": read} | counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.sample", description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("truth", type=Path)
    parser.add_argument("ranges", nargs="+", help="as for `stitch requests`")
    options = parser.parse_args()
    whole = Truth.load(options.truth)
    for each in options.ranges:
        print(json.dumps(grade_range(whole, options.cluster, each)), flush=True)
