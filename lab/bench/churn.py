"""Follows a cluster's answers through faults. It must share a clock with the cluster.

Prints a line every few seconds, and then the figures of the whole run.
"""

import argparse
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from lab.bench.watch import spread
from lab.grade.product import Source
from lab.grade.truth import Json

# Hosts that are cut off take their requests with them, so a window cannot be asked to have all.
ENOUGH = 0.6
POLL_SECONDS = 0.2
ROW_SECONDS = 5


@dataclass
class Sightings:
    """Of the windows, by their end."""

    usual: float  # Requests that are made in one.
    ages: list[tuple[float, float]] = field(default_factory=list)
    most: dict[int, int] = field(default_factory=dict)
    failures: int = 0

    def follow(self, source: Source, end: float) -> None:
        newest = time.time()
        while time.time() < end:
            time.sleep(POLL_SECONDS)
            try:
                windows = source.lines("windows", "--range=-8s..now")
            except RuntimeError:
                self.failures += 1
                windows = []
            for window in windows:
                seen = self.most.get(window["end_ns"], 0)
                self.most[window["end_ns"]] = max(seen, window["requests"])
                if window["requests"] >= ENOUGH * self.usual:
                    newest = max(newest, window["end_ns"] / 1e9)
            self.ages.append((time.time(), time.time() - newest))


def row(source: Source, sightings: Sightings) -> Json:
    recent = [age for when, age in sightings.ages if when > time.time() - ROW_SECONDS]
    line: Json = {"age_s": round(max(recent, default=0), 1)}
    try:
        status = source.one("status")
        lags = [host["lag_ns"] / 1e9 for host in status["hosts"] if host["lag_ns"] is not None]
        line["final_s"] = round((status["now_ns"] - (status["final_before_ns"] or 0)) / 1e9, 1)
        line["hosts_over_3_s"] = sum(lag > 3 for lag in lags)
        line["most_mb"] = max(node["memory_bytes"] for node in status["nodes"]) >> 20
        before = time.monotonic()
        verdict = source.one("why")["verdict"]
        line |= {"why_ms": round(1000 * (time.monotonic() - before)), "why": verdict[:150]}
    except RuntimeError as error:
        line["error"] = str(error)[-150:]
    return line


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.churn", description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    source = Source("--cluster", options.cluster)
    calm = source.lines("windows", "--range=-9s..-4s")
    sightings = Sightings(statistics.median(window["requests"] for window in calm))
    begun = time.time()
    with ThreadPoolExecutor() as pool:
        following = pool.submit(sightings.follow, source, begun + options.seconds)
        while not following.done():
            time.sleep(ROW_SECONDS)
            line = row(source, sightings)
            print(json.dumps({"at_s": round(time.time() - begun)} | line), flush=True)
        following.result()
    finals = source.lines("windows", f"--range={begun:.1f}..now")
    excess = [sightings.most.get(w["end_ns"], 0) / w["requests"] for w in finals if w["final"]]
    summary = {
        "age_s": spread([age for _, age in sightings.ages]),
        "failed_polls": sightings.failures,
        "most_over_final": round(max(excess, default=0), 3),
        "most_over_usual": round(max(sightings.most.values()) / sightings.usual, 3),
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
