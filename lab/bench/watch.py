"""Times a cluster's answers while it ingests. It must share a clock with the cluster."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

from lab.grade.product import Source
from lab.grade.truth import Json


def spread(samples: list[float]) -> Json:
    ordered = sorted(samples) or [float("nan")]
    at = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {name: round(ordered[int(part * (len(ordered) - 1))], 3) for name, part in at.items()}


def time_windows(source: Source, seconds: float) -> Json:
    """A window's requests count as answered once 99% of its final count are shown."""
    begun = time.time()
    sightings: dict[tuple[float, float], list[tuple[float, Json]]] = {}
    failures = 0
    while time.time() < begun + seconds:
        time.sleep(0.1)
        try:
            windows = source.lines("windows", "--range=-30s..now")
        except RuntimeError:
            failures += 1
            continue
        now = time.time()
        for window in windows:
            seen = sightings.setdefault((window["start_ns"] / 1e9, window["end_ns"] / 1e9), [])
            if not seen or seen[-1][1] != window:
                seen.append((now, window))
    fresh: list[float] = []
    final: list[float] = []
    changed = 0
    for (start, end), seen in sightings.items():
        finals = [when for when, window in seen if window["final"]]
        changed += len({window["digest"] for _, window in seen if window["final"]}) > 1
        if start < begun or not seen[-1][1]["requests"]:
            continue
        shown = next(t for t, w in seen if w["requests"] >= 0.99 * seen[-1][1]["requests"])
        fresh += [shown - start - (end - start) * i / 50 for i in range(50)]
        final += [when - end for when in finals[:1]]
    return {
        "answered_s": spread(fresh),
        "final_s": spread(final),
        "finals_changed": changed,
        "failed_polls": failures,
    }


def time_queries(source: Source, seconds: float, since: str) -> Json:
    """Whole commands, so their start and their connection count too."""
    end = time.time() + seconds
    times: dict[str, list[float]] = {"why": [], "show": []}
    failures = 0

    def timed(*command: str) -> None:
        before = time.monotonic()
        source.one(*command)
        times[command[0]].append(1000 * (time.monotonic() - before))

    while time.time() < end - 2:
        time.sleep(2)
        try:
            slowest = source.lines("requests", "--range=-8s..-6s", "--slowest=1")
            for request in slowest:
                timed("why", f"--range={since}..now")
                timed("show", request["id"])
        except RuntimeError:
            failures += 1
    return {f"{name}_ms": spread(ms) for name, ms in times.items()} | {"failed_queries": failures}


def watch(address: str, seconds: float, since: str = "-15m") -> Json:
    source = Source("--cluster", address)
    with ThreadPoolExecutor() as pool:
        queries = pool.submit(time_queries, source, seconds, since)
        return time_windows(source, seconds) | queries.result()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.watch", description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    print(json.dumps(watch(options.cluster, options.seconds)))
